# One scheduler per direction

## Problem

A 35 MB save took 240 s behind two 300 MB downloads at 20 Mbit/s, and a 1.1 MB save 34 s during an import. Every file above
1 MiB shared one FIFO window. Uploads passed two latency-driven windows in series, of which the second applied only beyond
10 ms and [lost the link to late servers](save-latency.md#review-of-the-busy-server-test). Downloads kept at least 8 MiB in
flight. Readers and servers each guessed from sizes whether something was a save.

## Design

| Resource | Limit | Feedback |
|---|---|---|
| Open files and captured batches | `TransferSlots`, per priority and factor of 4 in size | None |
| Heap | `BlockMemory` | None |
| The link | `TransferScheduler` with `LinkController` | Delay |

The writer's priority is in each request and commit. Responses report their service time, which replaces a ping per slice.

The aim of less code was **missed**: about 860 lines replace 474. The old classes had no download control, no order among
saves, no share for what is overtaken, and could not withdraw queued work.

## The controller

The variants ran on the model of `TransferSchedulerTest`: 30 s of link time including the start, 10 to 1,000 Mbit/s, 40 ms,
both directions, FIFO and fair queues. *Late* is the worst share of the link when 7 of 10 servers answer 250 ms late without
reporting it. *Queue* is the mean for a download at 20 Mbit/s with prompt servers, on the FIFO link.

| Variant | Late | Queue |
|---|---|---|
| Minimum of the last 16 delays | 52% | 54 ms |
| Latest delay per server; fast growth while the queue is empty; the request's own time from the mean latency | 83% | 86 ms |
| The same, paced | 84% | 276 ms |
| The same, with samples that expire after 3 windows, and the own time from the request's latency | 67% | 215 ms |
| The same, with no allowance for the own time | 24% | 16 ms |
| **Grow on one prompt response, shrink after 16 without one; paced; own time from the mean** | 85% | 68 ms |

A stored minimum was the wrong idea: one stale zero keeps the window growing. The series is now 32 long, and the test requires
85% in all of these conditions and at 2 ms. With 9 servers 250 ms late, the series of 16 kept 65 to 96%.

Two faults appeared only outside the model:

- **Both directions saw the sum of the two queues.** A download that began during an upload took 4.0 s for 2 s of link time in
  the simulator. Responses now carry the server's clock, which splits the delay, and it takes under 3 s. The split is used only
  while both directions are busy, so that clock drift cannot affect a single transfer.
- **Tolerating late servers also tolerates a queue.** Connections share a link unequally, so one response in 32 is prompt while
  the mean waits 60 to 190 ms. While saves use a distant uplink, the series is therefore 4, and late servers then cost throughput
  as they did before. Save p50 and p99 in ms, for `bin/bench s1 --link 20mbit,40ms --servers 10 --readers 1 --rate 14 --scale 0.05`
  with the three versions running at the same time:

| | Seed 1 | Seed 2 | Seed 3 | Import, s |
|---|---|---|---|---|
| The old windows | 130, 438 | 134, 443 | 161, 757 | 36.0, 34.2, 35.8 |
| Series of 32 | 193, 811 | 188, 663 | 233, 1,132 | 34.6, 32.6, 33.8 |
| Series of 4 | 150, 443 | 147, 428 | 183, 924 | 35.5, 33.7, 34.9 |

## Slow servers

With each server limited to 35-100 kB/s, a download reached 90 kB/s. Seconds for 32 MB from 10 holders in the simulator, with each
change added to those above it:

| | 35 kB/s each | 100 kB/s each |
|---|---|---|
| A baseline per server, and chunks read in stripes of one slice | 355 | 106 |
| Servers are chosen when a request can be sent, and no longer when it is queued | 174 | 43 |
| No request is overdue before twice the mean latency; 39% of them had been hedges | 104 | 33 |
| Link time | 91 | 32 |

- **The baseline** is a server's transit time at the smallest window. What does not grow with the window is no queue. A tolerance of
  1.25, with baselines from any small flight, let a shared 10 Mbit/s link queue 755 ms. It is 1.15. Draining the link to time one request
  alone would be exact, but costs two round trips per server, and was not built.
- **Stripes** are possible because the code is bytewise. A whole share takes up to 10 s at 35 kB/s, which is longer than a connection lasts
  in the simulator's script. A chunk that fails its hash is read again in whole shares.
- With 30 servers that script still failed in 4 of 16 runs. Requests accumulated on the few servers that had not been late, and the empty
  answers of other servers counted as a fast link: over 2,000 requests left within a second. It now passes 24 of 24.
- In one further seed a holder answered 125 ms late. Its substitutes then copied 8 MiB each, which occupied the servers' links for 100 s.
  A substitute's first request now covers at most 384 KiB.

## Sharing a slow link

Real processes at 20 Mbit/s, single runs. Sizes are in seconds of link time.

| Case | Upload | Download |
|---|---|---|
| During an import: saves of 6 s and 20 s; the slowest 100 kB save | 8.8 and 37 s; 1.3 s | 8.4 and 33 s; 0.7 s |
| A save of 5 s behind 14 new files of 4 s | 18 s; 61 s while all large files counted as saves | 17 s |
| Bytes of a 20 s transfer while 4 of 12 servers restart twice | 1.23; 1.37 while packs were still sent without a quorum | 1.02 |

The tenth of the link for overtaken work goes to its oldest pack. Divided among all packs, it completed none. An import's large files can
still use all of it for minutes.

## Loopback

10 servers and one reader on a shared 32-core machine, at load averages of 48 to 69. Alternating runs only followed the load, so
6ac1d5bf and dd8754a2 ran at the same time, three times.

| | Old windows | Scheduler |
|---|---|---|
| 8 kB, median ms | 83, 64, 116 | 79, 72, 97 |
| 1.5 MB | 106, 107, 140 | 104, 122, 159 |
| 20 MB | 334, 218, 562 | 318, 245, 502 |
| 200 MB, the second save | 2,186, 1,680, 2,819 | 1,838, 1,582, 2,436 |
| The first 20 MB after connecting | 323, 344, 450 | 654, 395, 862 |
| Import of 10,000 files and 200 MB, s | 2.8, 4.3, 4.7 | 2.6, 4.5, 5.6 |

The first large save pays for the window's growth from 128 KiB.

## What is left

- Delay cannot tell a late server from a connection with its own queue. Under `upload_limit` at 1 Gbit/s the mean delay reached
  320 ms. Probing whether throughput follows the window could tell them apart. It was not built, because devices that probe one
  shared link would each take the others' queue for their base delay.
- A pack that is on fewer than 10 servers when the quorum is lost is sent again to all.
- Servers treat large saves like imports.
- When slow servers answer late in turn, an upload's packs spread over all of them, and the final holders rebuild most of their shares. In
  seed 60499 on `090162d0`, three servers at 75 kB/s did, and the download missed its 3 minutes. Counting chunks per server instead of per
  set of holders did not change that run.
