# The cost of installing many files

## Problem

The checker saw four imports of 50,000 files arrive after 60 to 81 s on 2-core devices, which misses P5. The same cost, 28 CPU
seconds per import and reader, limits S3.

## Method

*Two cores:* one reader is bound to 2 cores of a shared machine, with 10 servers and 300,000 files of 1,000 bytes on ext4. The time
runs from its start until all new files are on disk. It either has an intact index and lacks 100,000 files, or has lost its index
and lacks 50,000. The load average was 18 to 105, and other programs had up to 4.5 GiB of dirty data. The old code took 20 to 48 s
here, so this shows the causes and not the miss itself.

*Three readers:* the import tree with 30 servers on an otherwise idle 32-core virtual machine. The time is that of the last traced
install, with one file in 97 traced. The variants alternated.

## Where the time went

One import on one reader, by async-profiler: C2 9.2 s, the event loop 4.3 s, renames with their checks 3.5 s, creating files 3.2 s,
decoding 1.6 s, collection 1.2 s, C1 1.2 s, SQLite 0.8 s, and scans for the reader's own watch events 0.6 s.

## The compiler

C2 compiled for the whole import. Shallower inlining (`FreqInlineSize=50`, `MaxInlineLevel=6`, `InlineSmallCode=600`) by itself, on
two cores with an intact index:

| | C2's CPU time | The loop's | Time |
|---|---|---|---|
| Default | 14.0, 9.9, 15.7 s | 9.3, 6.2, 10.2 s | 29.7, 19.9, 27.4 s |
| **Shallow** | 6.1, 4.3, 6.5 s | 9.0, 7.2, 10.6 s | 27.6, 21.2, 29.8 s |

It saves 6 to 9 CPU seconds, but these times show no gain: all runs but the third default one had enough foreign dirty data for
an fsync per file. One pair of `bin/bench s3` runs with three readers gave 102 against 73 CPU seconds, on a host that withheld CPU time.

Still less inlining (25, 3 and 300) saved another 0.9 s of C2 and no time: 9.0, 7.0, 8.4 s against 7.0, 7.4, 8.0 s. C2 for ciphers and
coding only cut C2 from 5.2 to 1.8 s and raised the loop from 4.2 to 5.0 s, in one run.

## Missing files during a rebuild

An import that arrived inside a checkpoint waited until every existing file was hashed, synced and matched. A name that is absent
from the working copy replaces nothing, so `MissingFileSweep` installs it as soon as the log is merged, and the hashing waits up to 30 s
for that. Selecting versions by their time was rejected: it needs clocks, and downloads files that are already there.

| Two cores, lost index | Time | CPU time |
|---|---|---|
| Before | 47.6, 36.6, 31.5 s | 68, 62, 57 s |
| **The sweep by itself** | 27.2, 27.3, 24.1 s | 53, 50, 47 s |
| With all changes on this page, later and under less load | 16.7, 18.6 s | 32, 36 s |

With an intact index, all changes together gave 21.2 and 20.1 s, and 38 and 37 CPU seconds against 55, 37 and 51.

## The pipeline

A batch held one of four permits from the sync of its staged files until its last rename. That sync is now a stage of its own.
Three readers; every row has the shallow inlining and the separate stage, which was not timed by itself:

| Variant | Import | The reader's loop |
|---|---|---|
| The old limits | 9.0, 8.9, 7.4 s | 5.1, 4.3, 4.5 s |
| All three changes below | 7.0, 7.4, 8.0 s | 4.0, 4.1, 4.0 s |
| Without the larger budgets of 16,384 jobs and 32,768 cached rows, from 8,192 each | 9.0, 7.9, 8.2 s | 5.1, 5.0, 4.3 s |
| Without the `syncfs` limit that grows with the batch ([sync-method.md](sync-method.md)) | 9.0, 7.8, 7.8 s | 4.5, 4.0, 4.3 s |
| **Without three bulk segments in flight** | 7.8, 7.0, 7.9 s | 3.7, 3.7, 4.0 s |

The ranges overlap, so the gains are small. Concurrent segments let the writer finish after 4.2 to 5.8 s instead of 5.5 to 6.9 s, but
the readers finished no sooner, and each segment needs a replica. The commit "Prepare up to three bulk segments at once" has them;
the next one reverts it.

## What limits an import now

A wall-clock profile of one of three readers shows 115 microseconds per rename; one reader alone spent 34 of CPU time on it. Linux
serializes all renames between directories of one file system, and the benchmark's readers share one.

| Option | Outcome |
|---|---|
| 63 staging directories instead of 7, in case a rename waits for a directory that is being filled | A wrong guess: 11.4, 9.2 s against 9.8, 9.9 s on 14 shared cores. |
| Stage a new directory with its files, and rename it once | Not built. Directories have no content to upload, so they are sealed ahead of their files. It needs that order changed, and an intent for a whole tree. |
| Skip the scan for an install's own watch event | Not built. Equal events are merged, so a save's event could be skipped with it. |
| 2 collector threads, or `MaxTenuringThreshold=1` | Collection stayed at 9 to 11% of the CPU time, in one run each. |
