# Imports, large files and renames

## Problem

An import (S3) took 9 to 11 s, a 1 GiB file (S4) about 6 s, and the rename of a directory of 50,000 files 15 s, although it
sends no content.

## Method

`perf record -e cpu-clock` over all processes, with `jcmd PID Compiler.perfmap` for Java symbols, gave CPU time per thread in
steps of 0.5 s. `-Dflette.trace` on one file in a hundred gave the time at which each stage passed each tenth of the files.
Those were single runs on 16 cores of a machine at a load average of 20 to 130. They chose what to change, and are marked
*loaded* below. The other times are from an idle 32-core AMD EPYC virtual machine, old and new alternately, with every run listed.

## Results

`bin/bench s3 s4 s5 s5r` with 30 servers. The commits between the two also include work on save latency and catch-up.

| Row | `7dc1c44` | `7680e83` | Target |
|---|---|---|---|
| Import | 11.1, 9.2, 9.8 s | 8.6, 9.4, 9.9 s | |
| Over its disk roofline | 3.2, 3.9, 3.9 | 3.2, 3.6, 3.2 | **Missed:** 2 |
| 1 GiB file | 5.7, 6.6, 6.6 s | 5.2, 5.6, 5.3 s | |
| Over its disk roofline | 3.0, 4.2, 3.9 | 3.3, 3.3, 3.0 | **Missed:** 1.5 |
| Overwrite of 4 KiB | 1.85, 1.66, 1.90 s | 1.90, 2.12, 2.19 s | |
| Insert of 4 KiB | 1.67, 1.74, 1.97 s | 1.89, 1.94, 1.98 s | |
| Rename | 16.0, 13.8, 14.8 s | 9.6, 15.9, 11.6 s | |

Only the large file is faster in every run. The import did not change, and the small edits became slower.

## Large files

The reader's profile showed two faults (*loaded*):

- Nothing reached the disk before the final fsync, which then waited for the whole file. Each block now starts its own
  writeback.
- Up to six workers wrote to one file. ext4 serializes them on the inode lock, and its waiters spin: 10 of the reader's 26
  CPU seconds in one run, and 20 of 27 in an overwrite. A Java monitor lets them sleep. It was first taken per chunk, the
  suspected cause of the slower edits above, and is now taken per block.

By themselves, the two fixes do not speed up a small edit (`bin/bench s5 --servers 10` at `23bf53b`):

| | Overwrite | Insert |
|---|---|---|
| Without either | 4.38, 1.82, 1.58 s | 1.83, 1.39, 1.40 s |
| With both | 1.37, 1.87, 2.23 s | 1.40, 1.53, 1.48 s |

Such an edit still reads and chunks the whole file on one thread of the writer, and the reader writes a whole new copy.

On the writer, chunking is the one sequential stage. It took 1.2 s in the first upload of a process and 0.3 s in the second,
so the start-up warm-up now covers it. By itself it [showed no gain](single-changes.md).

These gained nothing (S4 with 10 servers, *loaded*, against 4.8 s; each row includes the first). That machine's disk roofline
was 3.3 s, so more data in flight only queued. The idle machine's was 1.7 s, and larger windows were not tried there.

| Option | S4 |
|---|---|
| Windows of 12 blocks instead of 6 | 4.9 s |
| Socket buffers of 256 instead of 64 KiB, and no leak detection | 5.3 s; server CPU 24.3 against 25.9 s |
| The same with G1 regions of 16 MiB | 5.5 s |
| The same with windows of 20 blocks and default regions | 8.2 s |

A reader cannot overlap its download with the upload, because a version is announced only when all of it is durable (I3).

A capped link needed no change. At 20 Mbit/s and 40 ms, a 20 MiB upload used 97% of the link and a 51 MiB download 93%
(`bin/bench s4 --link 20mbit,40ms --servers 10`, one run each).

## Segment size: a wrong guess

A stage trace with one reader (*loaded*) showed all content stored after 3.7 s, and the last of 100 segments sealed after
6.4 s. That made the Prepare round look like the limit. Commit `7680e83` therefore raised bulk segments from 512 to 2,000
changes while nobody else changed the folder. With three readers on the idle machine:

| Changes per segment | Import | CPU time of the servers | Of the readers |
|---|---|---|---|
| 2,000 | 8.6, 9.4, 9.9 s | 19, 21, 22 s | 81, 85, 95 s |
| **512** | 9.4, 8.5, 6.7 s | 25, 23, 22 s | 79, 75, 72 s |

The readers are the limit, and they did more work with the larger segments. A segment is also merged in one loop task, which
saves wait for. The change was reverted.

## Renames

| Option | Outcome |
|---|---|
| Copy to the new path, then remove the old one | The first design. It writes every byte again, and creates and frees an inode per file. It remains for a file that is open, or whose new version differs. |
| Stage a hard link | Not built. Until the old name is removed, a save in place would change both paths. FAT has no links. |
| One rename, from the old path to the new | Not built. A save between the check and the rename would move to the new path and replace a version there. It also needs an intent with two paths, and new recovery cases. |
| Rename the directory itself | Not built. It must prove first that the directory has no unsynced, changed or open file, and each file still needs its index rows. |
| **Remove the old path, and stage the displaced file** | Chosen. Both steps are existing intents, so recovery is unchanged, and the file is hashed after it has left the working copy. |

The cost is that a file has no visible name between the two steps, and is downloaded if the device stops there. Tasks that
have a staged file go to the front of the queue, which keeps that time short.

The first version still took 16 s (*loaded*), for two reasons:

- A rename has two tasks per file, and the budget was 60,000. A fifth of the files were left to the sweep, which knows no
  renames, and were downloaded. The budget is now 120,000. A larger rename can still download the files that exceed it.
- Moved files were synced like new ones.

The writer read, hashed and synced every renamed file. The rename of a directory leaves its files' ctime unchanged, which
proves their content. Without that read, thousands of large files can wait for one segment, whose header lists every range,
so a segment now ends at 65,536 ranges.

## System calls per file

From `strace -c -f` on 5,000 files, in one run each. The machine had a backlog of dirty pages, so each file has its own fsync.

| | Writer, before | After | Reader, before | After |
|---|---|---|---|---|
| Import | 27 | 27 | 34 | 34 |
| Rename | 49 | 22 | 99 | 62 |

A `stat` is four calls, because it opens the parent without following links and checks it for case folding. A cache of
directory descriptors would save half of all calls, but would act on a directory that has since moved. It was not built:
system calls run on parallel workers, and the event loop is the limit.

## What is left

Watch events are now read in groups during a burst, Netty's leak detector is off, and a large batch skips its per-file
writeback when `syncfs` follows. None was measured by itself, and together they did not shorten an import.

The reader's event loop was 80 to 100% busy throughout an import or a rename (*loaded*). No part dominates its 5.3 s in an
import: encoding index rows and intents took 0.9 s, reading rows 0.8 s, planning 0.6 s, recording results 0.5 s, and scans
for the watch events of its own installs 0.3 s. One optimizing compiler thread was busy for the whole time as well, so much
of this ran as profiled code. That profile predates the row format without protobuf.
[reader-throughput.md](reader-throughput.md) continues from there.

A large file takes the sum of its upload and its download. [large-files.md](large-files.md) breaks both down.
