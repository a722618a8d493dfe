# Lowering the cost of the tree model

## Problem

After [the cutover](tree-model-cutover.md#cost), an import, a large rename and the saves beside an import took twice as long as in `ccf68664`.
One run of `s3 s5r` had exceeded 150 s, where the others took 131 and 140 s. No stall appeared in 6 further renames and 10 imports of the new model,
so it was probably only slow.

## Method

async-profiler sampled each device every 4 ms. Unless noted, a figure is **one run** with 10 servers and 1 reader on 6 cores, with data in memory,
at a load average of 50 to 115. The CPU time of one build varied by 15%, so smaller gains are given as samples.

The writer's event loop is the limit: 12.6 s per import, against 5.6 s in `ccf68664`. A reader's takes 7.0 s against 4.6 s.

## Changes

| Step | `s5r`, s | Writer's CPU, s | Reader's CPU, s |
|---|---|---|---|
| `ccf68664` | 14.8 | | |
| Before | 30.9, 34.4 | 55.5, with a checkpoint | 48.5 |
| 1. Explicit `equals`, and loops for one-element streams | 32.9, 26.1 | 51.6, 33.9 | 43.3, 39.8 |
| 2. Fewer visits per renamed file | 20.3 | 25.1 | 29.7 |
| 3. Sliced captures, later compaction, shared views, more loops | 21.5 | 26.8 | 31.9 |

1. Generated record comparisons had 8% of the loops' samples, and stream set-up 12%. The former use method handles, which were not inlined.
   In an import they then had 3% and 9%, and the writer's loop fell from 3,144 to 2,799 samples.
2. These were measured together, and attributed by their samples:

   | Change | Before | After |
   |---|---|---|
   | A count of unapplied KEEPs skips the pass over the guard, and a move evaluates no records | 1,533 | 509 |
   | A reader moves files directly behind the cursor, from cached entries: decisions; results | 1,327; 468 | 697; 166 |
   | The writer creates no task for a settled file | 642 | Under 22 |
   | It encodes a slice's rows once, and calls `stat` only for a row that is marked as removed | 1,760 | 885 |

   The old directory's removal had also passed its lane to all 50,000 moves, so saves queued behind them.
3. No gain in CPU time shows above the noise. The 512 captures of an upload were one task of about 40 ms, which each step of a save could meet.
   That probably explains most of the gain in `s1`, but it was not timed by itself.

| Further change | Effect |
|---|---|
| Compact a store once a sixteenth is unused | 324 to 305 bytes per file, at 50,000 and 100,000 files |
| Holders as a bit set | 303, at 50,000 files |
| A start verifies the journal's checksums, and decodes only its last metadata row | Not measured by itself |
| A large directory is listed for lock files only if that is cheaper than the lookups | The listings were half of the samples of a reader's swaps at 40,000 files |

## What gained nothing

| Device option | Writer's and reader's loop in an import, samples |
|---|---|
| None | 2,799; 1,729 |
| 4 compiler threads | 2,711; 1,655 |
| A tenuring threshold of 1 | 3,107; 1,780 |
| Transparent huge pages | 2,582; 1,529. Not kept, since the effect on the idle RSS is unmeasured. |

The suspects were mostly wrong. The `stat` calls were under 3% of the writer's rename, and the journal's snapshots 2% of its import and 7% of a reader's.

## Result

`bin/bench s3 s1 --timeout 90`, alternating, on a quiet AMD EPYC machine with 32 cores, with random seeds. `f99f2605` also has unrelated fixes.

| | `ccf68664` | At the cutover | `f99f2605` |
|---|---|---|---|
| `s1`, 99th percentile, ms | 300, 327, 307 | 673, 653, 562 | 195, 276, 215 |
| `s1`, median, ms | 108, 101, 114 | 196, 162, 146 | 87, 89, 91 |
| `s3`, s | 10.7, 9.2, 9.8 | 17.0, 17.5 | **13.8, 13.7, 14.5** |
| Its writer's CPU, s | 38, 31, 31 | 48, 47 | **43, 42, 44** |
| Its readers' CPU, s | 106, 88, 86 | 97, 97 | 88, 86, 91 |

Single runs on the 6 shared cores:

| | `ccf68664` | `f99f2605` |
|---|---|---|
| `s5f`: 20,000 renames; 100,000 deletes, s | 13.1; 47.6 | 13.8; 48.5 |
| `s5p`; `s5d`, with 30 servers, in overlapping runs | | 36.4 s; 52.3 s |

An earlier report had 123 s and 181 s for the flat directory on `ccf68664`. `s5f` does not reproduce that in memory, and was not run on a disk.

## What remains

- **`s3` misses the target of 10% by far: it is 40% slower, and `s5r` about 45%.** The writer's profile is flat. A new file is still captured, projected and
  encoded when it is queued, and projected and encoded again at its seal; the first projection is a tenth of the loop.
- In a rename, the writer's 9 s and the reader's 10 s do not overlap, because the directory's KEEP follows the guarded ones. A reader that renamed
  the directory itself would save most of its part.
- `s2`, `s6` and the full `m3` were not measured again. The idle RSS was 192 MiB with 50,000 files, and **274 MiB** in one run with 100,000, which is not explained.
  The queue is still in memory.
