# Measuring an aged grid

## Problem

Costs grow with a grid's history, and every benchmark started from an empty one.

## Method

| Option | Verdict |
|---|---|
| A load driver on the grid client | Faster, but it must be compiled against each release, writes no checkpoints and verifies nothing. |
| Real devices, driven by files and commands | Chosen. A thread waits until the other device has its save, which gave 1.0 commits per save. On 3 busy cores it ages about 50 commits a second. |

Slow disks are loop devices under the `blkio` controller: 400 synchronous writes took 1.9 s at a limit of 200 a second. The index is dropped
from the page cache every 2 s, which needs no memory limit for each server.

## Baseline

12 servers, 6 folders, tmpfs, with the index by holder set and random pack IDs. One run each, on 3 cores of a busy machine, so only the
counts are reliable. Calls and bytes include sockets. The grid is 40 times smaller than the intended million commits.

| Per commit and holder, up to | CPU (ms) | Read calls | Read (kB) | Written (kB) |
|---|---|---|---|---|
| 10,000 commits | 2.8 | 14 | 33 | 23 |
| 20,000 | 2.8 | 22 | 64 | 40 |
| 24,000 | 2.3 | 22 | 67 | 43 |

| Work on a server with 20,000 commits and 8 MB of shares | Time | Per commit |
|---|---|---|
| Wiped | Recovered after 28 s, repaired after 39 s | 95 read calls and 297 kB on its peers |
| Wiped during 14 saves a second | 52 s; the saves' p99 rose from 63 to 680 ms | |
| Lost | 64 s | 182 read calls and 648 kB on the others |
| Scrubbed | 161 s | 8 read calls |

The peers of the wiped server also wrote 109 kB per commit. That is probably compaction after their start, and then part of their reads is too.

`ccf68664` was only run at 1,000 to 1,600 commits, to check rows `g1` to `g5`: 7.1 disk operations per save and holder on slow disks, 36 kB per
folder for a reconnect, and 5.5 kB per commit for a catch-up. Row `g6` ran once, with the current
code on that release's grid: a checkpoint took 4.1 s at 63 saves a second. What the index by holder set adds to a commit is not measured.

## Leads

None of these is built or measured.

1. Time-ordered pack IDs, in `PackBuilder.generateId`.
2. `SegmentRepairer` asks all peers about every pin. A few pins per holder set would give the same ranks.
3. `SourceProbe` looks up every range on 9 peers. The first attempt needs only a sample.
4. A rescan after a loss reads whole logs. The peer could list only the holder sets that the asker gains. A wiped server should keep the
   log's order, which is the order of its peers' volumes.
5. `TransferPacer` yields only for moves, and everything is capped at 16 MiB/s.
6. The scrub charges 64 KiB for each extent, which explains its 161 s. `VolumeScanner` can check a volume without the index.
