# Save latency during an import

## Problem

In the baseline, the p99 of a save during an import (S1) was 5 to 15 s on a quiet machine and 18 to 33 s on a loaded one.
The target is about 250 ms.

## Method

`FLETTE_JAVA_OPTS=-Dflette.trace=base/ bin/bench s1` logs each save's stages and prints the time between them. Thread CPU
times came from `/proc`, and profiles from JFR. The rows below are **single runs** at `--scale 0.6` on a 32-core machine
with nothing else running. They chose what to try next; `docs/performance.md` has the repeated comparison.

## JVM options

Every stage had a p99 of 0.3 to 4 s, also stages that do no I/O, while no event loop used more than a third of a core.
That points to pauses and to a lack of CPU, not to a queue. The first guess, priorities in the event loop, was not built.

| Devices | Servers | Save p99 | p50 | Import |
|---|---|---|---|---|
| Serial collector | C1 and C2 | 6,333 ms | 1,393 ms | 14.0 s |
| G1, 15 ms goal | C1 and C2 | 3,026 ms | 436 ms | 13.9 s |
| **G1, 15 ms goal** | **C1 only** | 1,236 ms | 166 ms | 8.4 s |
| G1, 256 MiB initial heap, 6 compiler threads | C1 only | 1,340 ms | 207 ms | 10.8 s |
| G1, less inlining | C1 only | 1,966 ms | 212 ms | 11.2 s |
| ZGC, without the start-up cache | C1 only | 3,035 ms | 256 ms | 9.4 s |

- The serial collector stopped each device for over 3 CPU seconds per run. G1's threads took under 1 s.
- Each of the 30 servers spent about 7 s compiling to do 2.5 s of work. With C1 alone it compiles for 1.3 s, and the work
  takes as long as before. Servers run no cipher in Java, so they do not need C2's AES intrinsics. The cost is slower
  repair arithmetic and signature checks on a server that has run for long; that was not measured.
- All rows used a start-up cache trained on 6,000 files instead of 200. Its effect was not measured by itself.

## A close that is still open

With those options, the capture stage had a p99 of 1,014 ms. A file could still count as open for writing just after its
close event, no second event followed, and the poll interval was 1 s. Polling from 2 ms upwards gave 76 ms for that stage
and 879 ms for the save.

## A quadratic seal

The stage trace of a plain import showed all content stored after 4.3 s and the last segment sealed after 9.7 s. Sealing
512 records took 50 ms, nearly all in `distinct()` over uploads, whose hash code covers each of their files. It was 60% of
the writer's event loop samples. Comparing by identity halved the loop's samples, from 378 to 192.

## Lanes

These came from reading the code and the worst cases, and were not measured one by one:

- A reader's own installs raise watch events, which counted as saves. They are now bulk.
- Small bulk segments looked like saves to readers. Bulk changes now accumulate for 100 ms before they are sealed.
- A file is checked again shortly after a save, in the bulk lane. A second save in that time joined the check and waited
  behind the import. It now moves the change to the interactive lane.

## Tried and not adopted

| Option | Result |
|---|---|
| C2 only for cipher, hash and coding classes, by compiler directives | S1 p99 440 against 879 ms, but S3 15.4 against 11.8 s. Worth repeating now that sealing is linear. |
| Always `syncfs` for large batches | S3 8.5 s in one run. The comparison run was disturbed by other tenants of the host, and `sync-method.md` shows the cost to saves. |

## What is left

At full scale the p99 is 1.2 to 1.6 s, above the 0.9 s of the single run at `--scale 0.6`, and it is as high in the folder
without the import. That suggests a pause of a whole device or disk. Checkpoint writing is one candidate; no stage trace
was taken at full scale.

The JIT compilers still take about half of a device's CPU time during a cold import. A save passes five fsyncs in
sequence (source file, Prepare, commit, staged file, intent), each 5 to 10 ms while the import saturates the one disk that
all 34 nodes share. The source file's sync could overlap Prepare. In an idle folder a save takes 30 ms at the median, of
which Prepare is 9 ms, and the 30 servers together use 160 ms of CPU for it, which has not been profiled.
