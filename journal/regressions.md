# The cost of the new engine and its safety checks

After release 0.1.0 (`95dcd2c`) came the reconciler, the transfer scheduler, store digests, permissions, a disk reserve, new filters
and renames. No row may get more than 10% worse without a recorded reason. Several still are: [benchmark-runs.md](benchmark-runs.md#figures)
has three runs each of `cdd78d7f` and `116e143b`. The host withheld 35 and 24 CPU seconds in the latter's second S1 and S2 runs, and 14 and 19 in
the first and third S2 runs of 0.1.0.

## Earlier runs

The commits alternated on an idle machine. S2e, S4, S5r and S6 had 10 servers.

| Single runs | 0.1.0 | `7771faa7` |
|---|---|---|
| S1 p99, p50 | 185, 70 ms | 500, 135 ms; the host withheld 221 CPU seconds during S1 and S3 |
| S3 | 7.94 s | 9.44 s |
| S2e p99, p50; S4; scale 0.5 | 72, 22.8 ms; 2.02 s | 75, 25.6 ms; 2.40 s |
| S5r; S6; scale 0.4 | 5.48 s; 1.15 s | 6.37 s; 1.34 s |

| Before renames | 0.1.0 | With the first four changes below | Also an initial window of 64 MiB |
|---|---|---|---|
| S1 p99, p50, traced | 167, 77 ms | 292, 115 ms | 316, 139 ms; 120 CPU seconds withheld in these two |
| S3 | 7.60, 7.12 s | 7.37, 8.49 s | 8.20, 7.95 s |
| S4 | 3.62, 3.87 s | 3.66, 4.15 s | 3.92, 4.21 s |

## Changes

Profiles on a loaded machine were noisy, so an agent also counted method entries. Only the first and last change were timed end to end by themselves.

| Change | Cost that it removes |
|---|---|
| Two jars on the [boot class path](start-up.md#the-boot-class-path) | 200 ms per start |
| Inheritable access is checked once per directory and batch | 10 system calls per new file; 1.3 of a reader's 25 CPU seconds in S3 |
| Disk space is claimed once per batch | 3 system calls per file, under a lock; 0.5 CPU seconds |
| Fewer checks of the quorum and the root marker | Up to 0.13 s of the writer's loop in S3; a directory listing per delete |
| One listing of memory mappings for all folders, without kernel threads | A warm listing takes about 15 ms instead of 20, and is not repeated per folder |
| A scan classifies an ordinary file once | Restart with 200,000 files, medians of 5 under load: 7.6 to 5.7 CPU seconds, 1.94 to 1.71 s (0.1.0: 5.2 and 1.55) |

Wrong guesses:

- The link controller's slow start more than doubles the requests of a short import, but a large initial window gained nothing.
- Repeated planning and `TaskCounts` each take under 0.3 s of a loop in S3.
- Reading `/proc` with plain streams and fewer splits gained nothing measurable.

## From `116e143b` to `cdd78d7f`

System call traces and async-profiler found these on a loaded machine. The figures are single profiles or counts; no change was timed end to
end by itself.

| Change | Before | After |
|---|---|---|
| `PROCMAP_QUERY` filters mappings in the kernel, from Linux 6.11 | 34 ms per poll at a load average of 54 | 13 ms at 46, with the poll of hard links; 57 ms in a later profile at a load average of 70 |
| The scan at an index's open has up to 8 connections; 80,000 files | 108 ms | 76 ms with the new range checksums, for 0.4 more CPU seconds |
| zstd loads beside the other libraries | 90 ms on the loop after a restart | None on the loop |
| `RecentStats` sorts a buffer instead of updating a tree under a lock | 9-16% of a scan's worker time | 5% of its CPU time |
| A directory's inodes are keyed by path, not by hash | 70 ms on the loop in the first restart after an import | Not measured |
| Paths are compared without allocation | 73% of a checkpoint verification's merges | Not measured |
| A response completes in the task that received it | 97 loop tasks per save | 76 |
| Holders are planned only when attempts are missing | 22 plans per save | 4 |
| A scan or read batch lists the root markers once | 8 listings per save | 4 |
| Rename candidates have no set per file; settled entries are not classified; paths are checked without a split | About 10% of an importer's loop | Not measured |

Meanwhile, fixes of wrong results added work: the [change counter](restores.md) is read in each check of the root and synced with each batch,
[reads of the index](store-damage.md) verify a range, and a writer checks each source after its sync.

Not kept. These are single runs on an idle machine, shortly before `359ff412`; the host withheld 45 CPU seconds in the last row.

| Device options | S1 p99, p50; import | S2e p50 | S6 |
|---|---|---|---|
| Release 0.1.0 | 230, 93 ms; 11.3 s | 25.8 ms | 1.03 s |
| Default | 234, 89 ms; 13.0 s | 27.1 ms | 1.28 s |
| 6 compiler threads | 191, 84 ms; 12.0 s | | 1.27 s |
| Compile after 16 calls | 246, 90 ms; 13.3 s | 28.0 ms | 1.85 s |

C2's one thread is busy for most of an import, so `359ff412` let the JVM choose the count, which is 15 on 32 cores. At a load average of 54, a
restart then took 2.39 s, against 2.04 s with 4 threads and 1.69 s with 2 (medians of 5; 0.1.0: 1.45 s). It was reverted. With it, `291eea01`
had an S2 p50 and p99 of 21.2 and 78 ms (0.1.0: 18.9 and 85 ms), and an S6 of 1.36 s (1.46 s, with 91 CPU seconds withheld). Its S3 took 14.7 s
while the host withheld 197 CPU seconds (0.1.0: 6.39 s).

## What remains

- **S6:** the index is verified before the folder opens, the scan looks up each directory's inode, and a wait lists the memory mappings. These are
  safety rules. The JVM also loads 9% more classes from its cache, and opens two signed jars.
- **Imports:** each device checks each file for a consumed write error after `syncfs`. For 50,000 files the writer makes 1.34 million system calls
  instead of 0.89, and a reader 1.46 instead of 1.15. Their loops take 4.2 and 4.3 CPU seconds instead of 2.6 and 3.2, in flat profiles.
  The servers use 44% more CPU time in S3. A reader makes 2.8 times the `write` calls, so smaller read requests are the first suspect.
- **S2:** a save makes about twice the system calls on every node, mostly for the root marker, the counter, the store's watermark and lock names.
  A device also verifies a checkpoint during the run.
- **S4:** on `116e143b` the reader used 13.3 CPU seconds instead of 8.3. It was not run again.
- **Idle CPU:** the polls of mappings and hard links are the largest addition. The former grows with the machine's active processes. A longer
  interval would use up the margin of P5.
- **Idle RSS:** 5 MiB are the larger start-up cache and 3 MiB compiled code. The other 5 to 15 MiB are mostly native memory, and were not attributed.
- **Index:** 19 bytes per file more than `116e143b`, probably the catalog of names, which every device now builds.

## What one save crosses

Method entries in real daemons: 10 servers, 2 devices, and 100 overwrites of 4 KiB, 0.3 s apart; one run each. A file counts if one of
its methods ran at least 95 times. Loop tasks are calls of `EventLoop.execute`, without timers. Each cell has 0.1.0, `116e143b` and `cdd78d7f`.
The last commit's system calls include those of the poll of mappings, which the earlier count missed.

| Per save | Writer | One server | Reader |
|---|---|---|---|
| Source files; together 283, 364, 386 | 189, 269, 287 | 105, 113, 119 | 186, 263, 277 |
| Methods | 1,072, 1,580, 1,718 | 511, 613, 635 | 1,053, 1,522, 1,622 |
| Loop tasks | 93, 97, 76 | 11, 12, 12 | 35, 35, 34 |
| Worker round trips | 7.2, 8.2, 8.4 | 3.3, 3.3, 3.3 | 9.2, 10.3, 9.4 |
| File system calls | 98, 155, 204 | 15, 34, 33 | 113, 193, 243 |
| Queues | 5, 6, 6 | 3, 3, 3 | 7, 7, 7 |

The writer's queues are `EventBatcher`, `ScanQueue`, `ReadyQueue`, `TransferQueue`, `BlockMemory` and `SealQueue`. The reader's are
`SegmentLoader`, `CausalDelivery`, `ReadyQueue`, `TransferQueue`, `BlockMemory` and two `BatchQueue`s. An earlier run of 0.1.0 counted 96 tasks
on the writer. Only the number of tasks fell.
