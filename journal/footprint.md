# Footprint of a device with 15 folders

## Method

30 servers and 2 devices as processes on one shared 32-core machine, at load averages of 20 to 90, with all data on tmpfs.
CPU times and bytes are comparable between runs; wall times are not. The files are spread evenly over 15 folders, 25 per
directory, with paths of 47 bytes. At 400,000 files each has 64 bytes. At 2 million, one in four has 64 bytes and the others
are empty. The *writer* starts with the files in place; the *reader* starts empty after that. Devices use G1. Each figure is
one run unless it is a range.

## Limits per folder were not limits

Each queue had a limit per folder. At 2 million files the writer had 1,000 MiB live in its 1 GiB heap and had published 2% of
the files after 409 CPU seconds, when it was stopped. The histogram showed two independent causes:

| Objects | Cause | Change |
|---|---|---|
| 1.8 million changes | 120,000 per folder | `SharedBudget`: one limit per device for changes, install tasks, jobs, cached rows and unmerged segments |
| 1.0 million install tasks, 675,000 timers | Each new local file was "unsettled", and polled until it was published | No task for a path that the grid does not have |

| Option for a shared limit | Why not |
|---|---|
| Divide by the number of folders | One busy folder gets 1/15, and a renamed import tree no longer fits |
| A strict limit with a queue of waiting folders | A stalled folder blocks all others, and every release must wake another folder |
| A shared limit plus a reserve per folder | Chosen: an exhausted folder always has work of its own whose completion resumes it |

| Measurement | Before | Budgets | Budgets and no task for local files |
|---|---|---|---|
| Writer, 400,000 files, CPU (s) | 127 | 114 | 88, with other JVM options and later commits |
| Writer, 400,000 files, peak RSS (MiB) | 1,060 | 705 | 1,095, likewise |
| Reader, 400,000 files, CPU (s) | 169 | 148 | 111, likewise |
| Reader, heap in use after a full collection during the sync (MiB) | about 240 at 400,000 files | not measured | 92 at 2 million |
| Writer, 2 million files, CPU (s) | did not finish | not measured | 379-398 |

## A quadratic release of pending dots

The first reader of 2 million files stopped answering for over 2 minutes, and had not finished after 539 CPU seconds. Every
sample was in `PendingSets.movePath`. After deleting a path's row it scanned for a remaining path of the set, and that scan
passed every row deleted before, because deletes stay in the store's write buffer. The simulated store has no such buffer.

A set now stores its number of paths. Many paths were pending because servers announce different subsets of a log, so
`SegmentBacklog` now reads each replica's segments in log order. The two changes were measured together only: the reader
finishes in 448 CPU seconds.

## Idle memory

The guess was that per-folder buffers, thread stacks and Netty's arenas held the memory. They were small: after the import of
400,000 files, 35 MiB were live, stacks had 5 MiB and direct buffers 15 MiB. The rest of 1,060 MiB was heap that no collection
gave back, because an idle JVM never collects.

| Change | Idle RSS at 400,000 files (MiB) |
|---|---|
| None | 1,024 |
| One `System.gc()` during the checkpoint after the import, with the default free ratios | 532 |
| `HeapTrimmer`, with 20% free; emptied hash tables replaced; store buffers flushed when idle | 194-206 |
| `-XX:MinHeapSize=32m` | 175 after a first sync, 159 after a restart |

The tables and buffers account for most of the drop in live heap from 35 to 17 MiB. Of the remaining RSS, 51 MiB are the
start-up cache and 18 MiB are `libjvm.so`, mostly shared between processes. `G1PeriodicGCInterval` was not tried: it collects
for as long as the process is idle. The trimmer does nothing while a device allocates more than 1.6 MiB/s. During a burst G1
still grows the heap to its maximum, whatever is live.

## Idle CPU

A heartbeat cost about 250 µs per wake-up of a cold thread. With idle ticks aligned to the wall clock, the event loop and the
network threads went from 0.18-0.36% of a core to 0.09%, and the process from 0.38-0.68% to 0.27-0.47%. Longer intervals were
rejected, because a device must notice a dead connection well within P5's 60 s. The largest remaining part, 0.15%, is G1's
refinement thread, which wakes 20 times a second.

No checkpoint timer runs while a checkpoint covers the knowledge. The checkpoint that follows an import took about 7 CPU seconds
at 400,000 files and fell into the `m3` row's idle window, so that row now waits 3 minutes instead of 30 s.

### Readings above the target

`m3` still read 2.3% and 0.57%. Two more runs, which read 0.3% and 0.6%, sampled each thread's `schedstat` every 10 s.

| What runs | Cost |
|---|---|
| G1's refinement thread | 0.10-0.17% of a core, always |
| Heartbeats and the JVM's other timers | 0.13-0.28%, always |
| C2, minutes after the import, probably when heartbeat code reaches its thresholds | Up to 0.19 s and 20 MiB within one sample, or 0.6% of the 30 s window; 0.09 s and 1 MiB with shallow inlining |
| `HeapTrimmer`'s collection and the uncommit, once per burst | 0.2-0.3 s |

The 0.6% was the constant part plus one such compilation. The guess was a late checkpoint or trim, but both had ended over 2 minutes before
the window. A device that is second in the checkpoint order waits up to 140 s longer, so they may explain the 2.3%, which did not recur.

`-XX:-G1UseConcRefinement` removes the first row. Two new devices side by side, still compiling, used 0.69, 0.56 and 0.45% with the thread and
0.54, 0.52 and 0.25% without it. Pauses now process all dirty cards, but did not get longer: in two alternating imports of 30,000 files, young
pauses on the writer and the reader took 361, 257, 390 and 306 ms in total with the thread, and 363, 234, 372 and 286 ms without it. The longest
were 50 and 24 ms. Save latency was not measured for this option by itself.

One `m3` run with the option read 0.33% and 185 MiB. Samples without a compilation had 0.14-0.20%. One compilation before the window took
0.15 s, so a window that contains such a one can still read about 0.7%.

## Index size

The 373 bytes per file at 4,000 files were no sign of large rows: a store keeps up to 1 MiB in its commit log, and now flushes it
when idle. At 400,000 files the index had 229-234 bytes per file before any change.

After a catch-up in which every file of a folder had changed, the reader's index of that folder had 364-417 bytes per file and
the writer's 216, with the same 187 bytes of rows. Free pages explain 49-70 of them. The likely cause of the rest is that a
row holds two versions until its file is installed, which splits pages that SQLite never joins. A `VACUUM` now
follows such a burst ([catching-up.md](catching-up.md)).

## Catching up

A device returned to 560,000 changes that covered all 400,000 files of 3 folders. It listed them after 85 s and had them on disk
after 104 s, at a load average of 64-88. One checkpoint took 55 s to apply, while the profile of the event loop was mostly
installation. [catching-up.md](catching-up.md) has the changes that followed.

## Large files

`chunking.md` blames allocation for the upload time. In a `perf` profile of a new device's first 1 GiB upload, 40% of the samples
were in the JVM itself, where C2 had the top entries, 27% in compiled Java and 21% in the kernel, and no symbol had more than 7%.
Buffer pools were therefore not built. CPU seconds for the first and second 1 GiB file, at load averages of 67-81:

| Device options | Writer | Reader |
|---|---|---|
| Default | 17.7, 12.1 | 19.8, 8.9 |
| `G1HeapRegionSize=4m`, so that shares are not humongous | 14.1, 10.4 | 8.2, 5.3 |
| `MaxHeapFreeRatio=100`, so that the heap does not shrink in a transfer | 15.6, 11.8 | 6.4, 15.6 |
| Both | 14.8, 10.3 | 8.3, 7.5 |

The larger regions look better, but one run each is within this machine's noise, and their effect on save latency and idle memory
is unmeasured. The defaults are unchanged.
