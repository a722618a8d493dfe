# The cost of the new engine and its safety checks

After release 0.1.0 (`95dcd2c`) came the reconciler, the transfer scheduler, store digests, permissions, a disk reserve, new filters
and renames. No row may get more than 10% worse without a recorded reason. Several still are: [benchmark-runs.md](benchmark-runs.md#figures)
has the three final runs, of `116e143b`. The host withheld 35 and 24 CPU seconds in its second S1 and S2 runs, and 14 and 19 in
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

## What remains

- **S6:** the index digest is verified before the folder opens (145 ms at 200,000 files), and a wait lists the memory mappings (about
  100 ms when cold). Both are safety rules. They do not explain the whole difference.
- **S3:** a reader checks each file for a consumed write error after `syncfs` (0.6 CPU seconds), and a flush reads each old row for the
  digest (0.4). The writer's loop took 4.4 CPU seconds instead of 2.7, with no single cause.
- **S1 and S2:** a save makes about 55% more system calls on each device, and twice as many on a server. The tail of S2 was not traced.
- **S4:** the reader uses 13.3 CPU seconds instead of 8.3. A profile on the loaded machine did not reproduce that.
- **Idle CPU:** probably the poll of mappings every 10 s, which grows with the machine's active processes. The 21 MiB of idle RSS are unexplained.
- **Heap:** one of three M3 runs ended in an `OutOfMemoryError` on the writer, at a load average of 69. [import-heap.md](import-heap.md) has the cause.

## What one save crosses

Method entries in real daemons: 10 servers, 2 devices, and 100 overwrites of 4 KiB, 0.3 s apart; one run each. A file counts if one of
its methods ran at least 95 times. Loop tasks are calls of `EventLoop.execute`, without timers. Each cell has 0.1.0, then `116e143b`.

| Per save | Writer | One server | Reader |
|---|---|---|---|
| Source files; together 283 of 557, then 364 of 743 | 189, 269 | 104, 113 | 190, 263 |
| Methods | 1,071, 1,580 | 507, 613 | 1,062, 1,522 |
| Loop tasks | 96, 97 | 11, 12 | 38, 35 |
| Worker round trips | 7.2, 8.2 | 3.3, 3.3 | 9.9, 10.3 |
| File system calls | 100, 155 | 15, 34 | 126, 193 |
| Queues | 5, 6 | 3, 3 | 7, 7 |

The writer's queues are `EventBatcher`, `ScanQueue`, `ReadyQueue`, `TransferQueue`, `BlockMemory` and `SealQueue`. The reader's are
`SegmentLoader`, `CausalDelivery`, `ReadyQueue`, `TransferQueue`, `BlockMemory` and two `BatchQueue`s. The path did not get shorter.
