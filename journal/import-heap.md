# The heap during an import

## Problem

One of three imports of 400,000 files exhausted the writer's 1 GiB heap, at a load average of 69. Four repeats passed, and a full
collection left only 161-343 MiB in them.

## Cause

Stopping the writer once for 16 s reproduced it at the first attempt, with 866 MB of byte arrays. Two faults combined:

1. The directories of a new tree share one token bucket, which expires after 10 s without use. After a longer stall each directory of 25
   files had its own, so the rest of the import counted as saves. A restart, or a copy into existing directories, has the same effect.
2. A small save's pack is sent with its segment. It left its slot and its block memory before that, so up to 120,000 files waited in memory.

The failed run left no heap dump, so that it had this stall is an inference.

Wrong guesses:

| Guess | Finding |
|---|---|
| The tables for rename detection | 72 MB, and bounded |
| G1's overhead limit, which this JDK has | The heap was really full |
| Chunks behind unanswered read requests | Real, and fixed, but a reader beside a stalled server kept about 31 MiB |

## Decision

Both are fixed, because either can occur alone. Beyond 8 MiB of unsent content a save's pack is stored first, like a large save's.
Keeping the slot until the seal was rejected: four batches per Prepare would limit all folders together.

A folder also admits only 8 MiB of saves at once. The watcher's changes refill at 16 MiB/s. Those that listings find have their own limit
of 128 KiB/s, because a paused scan finds a backlog only as fast as it is uploaded. With a burst of 16 MiB, a save after a mass edit
took 28 s at 20 Mbit/s, and with 8 MiB 12 s.

| Single runs on 8 cores | Heap | Most that a full collection left on the writer |
|---|---|---|
| 400,000 files; the writer stopped for 16 s | 1 GiB | 308 MiB |
| 300,000 files; 3 of 14 servers stopped for 7 s in every 15 | 512 MiB | 274 MiB |
| 300,000 files; the reader stopped for 16 s in every 24 | 512 MiB | 261 MiB |

The reader needed no full collection in these runs.
