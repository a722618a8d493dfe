# What each change gained by itself

## Problem

Most changes in [save-latency.md](save-latency.md) and [bulk-throughput.md](bulk-throughput.md) were chosen from traces and
then timed in groups. Together they took S1 from about 10 s to 0.3 s, but that did not say which of them mattered.

## Method

Each commit ran against its parent, alternately, with seeds 1 to 3, on a virtual machine of its own that ran nothing else.
Every run passed verification and is listed. **Compare only within a row:** the machines' processors differ by up to a factor
of 2. They have 8 cores for S1 and S2e and 4 for the rest, so all nodes compete for CPU time and the figures are several times
those of `docs/performance.md`. A gain counts only where the two ranges do not overlap.

## Saves during an import

`bin/bench s1 --servers 12 --readers 2 --scale 0.4`, in seconds.

| Commit | Change | p99 before | After | p50 before | After | Gain |
|---|---|---|---|---|---|---|
| 8767881 | Bulk changes accumulate before sealing | 13.1, 10.9, 9.4 | 11.5, 7.8, 8.1 | 2.49, 2.48, 2.27 | 2.17, 1.41, 1.29 | p50 1.8x |
| c21e117 | A second loop queue for bulk work | 6.7, 5.5, 3.2 | 5.6, 5.9, 1.9 | 0.78, 0.81, 0.59 | 0.59, 0.56, 0.48 | p50 1.4x, barely |
| c82ce32 | All small saves in one segment | 11.1, 8.9, 9.4 | 8.8, 11.7, 3.5 | 1.12, 1.23, 1.14 | 0.94, 1.07, 0.99 | p50 1.1x |
| 122e703 | A save merges out of order | 11.0, 7.8, 4.5 | 7.8, 5.9, 7.4 | 0.98, 0.91, 0.90 | 0.66, 0.90, 0.87 | None shown |
| **14cf669** | **One segment in flight per lane** | 7.8, 5.2, 3.5 | 1.9, 2.1, 2.2 | 0.75, 0.59, 0.56 | 0.77, 0.81, 0.72 | **p99 2.5x** |
| 08c31d3 | One I/O thread, and thread priorities | 3.1, 2.9, 3.0 | 2.6, 3.0, 3.1 | 1.14, 0.99, 0.80 | 1.10, 1.03, 0.93 | None shown |
| 10c8429 | Shorter loop tasks | 2.9, 2.4, 1.6 | 1.9, 1.9, 1.4 | 1.19, 1.02, 0.69 | 0.99, 0.70, 0.53 | Lower for each seed; ranges overlap |
| 419c49b | The index throttles only bulk work | 2.1, 2.1, 1.9 | 1.8, 1.6, 1.9 | 0.78, 0.75, 0.72 | 0.76, 0.70, 0.74 | None shown |
| dd803b8 | Large segments merge in causal order | 1.6, 1.7, 1.2 | 1.5, 1.2, 1.2 | 0.59, 0.53, 0.45 | 0.52, 0.52, 0.41 | Lower for each seed; ranges overlap |

## Saves without an import

`bin/bench s2e --rate 30 --readers 2`, with 30 servers.

| Commit | Change | p50 before, ms | After | Servers' CPU before, s | After | Gain |
|---|---|---|---|---|---|---|
| **a1d1c15** | **Anti-entropy every 10 s under load** | 216, 265, 194 | 89, 94, 146 | 74, 75, 69 | 54, 55, 58 | **p50 2.3x, CPU 1.4x** |
| a64b31b | 4 announcers, and inline content | 42, 35, 35 | 35, 29, 59 | 42, 39, 38 | 39, 34, 41 | None with 3 devices; it is meant for [130](subscriptions.md) |

## Bulk work

`bin/bench ROW --servers 10 --readers 1 --scale 0.5`, in seconds.

| Commit | Change | Row | Before | After | Gain |
|---|---|---|---|---|---|
| **ae6a470** | **Writeback block by block** | `s4` | 14.5, 12.0, 11.0 | 10.3, 9.4, 10.2 | **1.2x** |
| 3e862ea | The chunker is compiled at start-up | `s4` | 9.4, 7.4, 5.4 | 6.7, 7.1, 6.6 | None shown |
| c3f0615 | Less CPU per event, buffer and row | `s3` | 15.5, 13.5, 12.3 | 13.9, 11.3, 11.7 | Lower for each seed; the writer's CPU time is 1.1x lower |
| 4dedc77 | Index rows without protobuf | `s3` | 14.0, 12.5, 11.8 | 14.0, 12.2, 9.6 | None shown |
| aa3a8d2 | A renamed directory is not read | `s5r` | 16.4, 15.1, 14.7 | 14.9, 15.2, 11.4 | None shown with 8 kB files |
| 69872ac | Readers move renamed files | `s5r` | 14.5, 12.0, 13.2 | 12.5, 13.7, 11.6 | None shown with 8 kB files |

## What was learned

- One change removed most of the tail: the second segment in flight. The four before it could not lower the p99, because the
  slowest saves still waited for a bulk segment. A commit against its parent shows a gain only if it removes the bottleneck of
  that moment, so "none shown" does not mean that the change could be reverted today.
- The guess that each of these changes was worth a visible share was wrong. Only 7 of 17 have ranges that do not overlap.
- Times fall from the first seed to the third on most machines, and the parent always ran first. That favors the change in each
  "lower for each seed".
- The two rename changes save work in proportion to file size, which the scaled-down tree hides.
- b3cf5b6, which keeps an import's watch events out of the interactive lane, has no figure: its pair of commits did not compile.
