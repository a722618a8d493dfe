# Making many files durable

## Problem

An import installs 50,000 files, and each must be durable before its rename. The key figure is the latency of other saves
during that import, so the fastest method for the import is not necessarily the best one.

## Measurement

`SyncMethodBenchmark DIRECTORY FILES BATCH DIRTY_MIB`, in the test sources of `flette-platform`. Four threads create, sync,
rename and stat files of log-normal size (median 4 KiB) in batches of 500. Another thread makes a 4 KiB save (two fsyncs
and a rename) every 2 ms. The methods alternate for three rounds, and the tables give the range. The machine was a shared
32-core AMD EPYC virtual machine with Linux 7.3 and load averages from 4 to 49, so only large ratios count. A run has 80
to 1,000 saves, so in the shortest runs p99 is the maximum.

"Writeback" is `sync_file_range(SYNC_FILE_RANGE_WRITE)` on every file of the batch. It starts the data writes without
waiting and guarantees nothing by itself.

| Method | ext4, no journal, 20,000 files: import | Save p99 | ext4 with a journal on a loop device, 10,000 files: import | Save p99 |
|---|---|---|---|---|
| fsync of each | 3.4-3.5 s | 3-4 ms | 7.5-9.1 s | 8-12 ms |
| Writeback, fsync of each | 1.9-2.1 s | 8 ms | 1.6-2.2 s | 14-23 ms |
| syncfs | 1.0-1.1 s | 11-16 ms | 0.7-1.1 s | 15-35 ms |
| Writeback, syncfs | 1.0-1.3 s | 9 ms | 0.8-1.5 s | 14-38 ms |

Writeback alone makes per-file fsync 1.7 times faster without a journal and 4 to 5 times faster with one. `syncfs` halves
the time again.

## The wrong first choice

From that table the first implementation used writeback and `syncfs` for every large batch. A second series, with `dd`
rewriting 400 MiB in the background, had one `syncfs` run with a save p99 of 189 ms: the first, which found a backlog of
dirty pages. A backlog is the normal case, because an import usually follows a large copy. So the third series wrote
2 GiB of unrelated data before each run (ext4 without a journal, 10,000 files):

| Method | Import | Save p99 |
|---|---|---|
| fsync of each | 2.6-3.1 s | 4-12 ms |
| Writeback, fsync of each | 1.2-1.9 s | 10-40 ms |
| syncfs | 1.0-2.1 s | 66-449 ms |
| Writeback, syncfs | 1.0-1.3 s | 88-307 ms |
| **Chosen** | 1.0-1.7 s | 10-13 ms |

With a backlog, `syncfs` loses most of its advantage and delays saves about tenfold.

## Decision

- Up to 64 paths: writeback, then an fsync of each.
- More: `syncfs` if `Dirty` in `/proc/meminfo` is at most 128 MiB. Otherwise writeback, after which `Dirty` counts only
  other data, and then `syncfs` or an fsync of each by the same test.
- `syncfs` only on local Linux file systems, because FUSE drivers need not implement it.

The limit later grew by 0.5 MiB per path, about what the disk writes in the 0.4 ms of an avoided fsync, because other dirty data put
whole imports on the slow method ([reader-throughput.md](reader-throughput.md)). A batch of 4,000 files can therefore flush a backlog of
2 GiB once, which delays saves as in the third series. That cost was not measured again.

The thresholds are estimates and were not tuned. `Dirty` covers all disks, which errs towards fsync. No laptop disk was
measured. A cache flush costs more there, which favours `syncfs`.

One weakness remains. `syncfs` reports a write error to descriptors opened before the error, and otherwise only to its
first observer. An error in background writeback before the batch's sync can therefore go to another caller.

## In a whole cluster

`bin/bench s1 --scale 0.5` on an idle 32-core virtual machine, at `23bf53b`, alternately with `MAX_SYNCFS_DIRTY_KIB` at -1
and at its default. In the third pair, the host withheld about 50 CPU seconds from each run.

| Large batches | Import of 25,000 files | Save p99 | Save p50 |
|---|---|---|---|
| Writeback, fsync of each | 12.6, 9.8, 15.0 s | 223, 164, 197 ms | 81, 61, 88 ms |
| **Chosen** | 7.1, 6.4, 8.0 s | 195, 201, 423 ms | 81, 84, 174 ms |

Batching makes the import 1.5 to 1.9 times as fast. The medians of the save p99 are equal, at 197 and 201 ms, but the worst
run is a batched one, so a cost to saves on a machine that lacks CPU time is not ruled out.

## Write errors that `syncfs` hides

A new descriptor sees an earlier write error of the file system only if nobody has seen it yet. On ext4 over a full backing
store, the first of two batches failed and the second was reported durable, with none of its data on disk.

One descriptor per root, open from the start, would see every error, but it prevents an unmount and cannot say which files
failed. An `fsync` per file is the cost that `syncfs` avoids. So each file is now asked for its own error after the
`syncfs`, with `sync_file_range(SYNC_FILE_RANGE_WAIT_BEFORE)`: three system calls and no I/O. `FailingDiskTest` repeats the
experiment. Overlayfs was not tested, and probably does not pass that call to the underlying file.
