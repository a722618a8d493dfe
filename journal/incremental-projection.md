# The incremental projection

## Problem

Under the [tree model](tree-model.md), the tree is a pure function of all live records. `TreeProjection` computes it in memory, which a
folder of 2 million files cannot afford for each save. The index must store the result by shown path and update it in proportion to a change.

Five rules make one record change other paths:

| Rule | Found through | Rows |
|---|---|---|
| A renamed directory moves its descendants | The entries below its old path | One cursor |
| Children imply a deleted parent | Counts of the chains that they name it by | Two per directory |
| A cycle displaces a directory | The ancestors of a changed directory, and the set of displaced ones | One per cycle |
| A directory's delete enables guarded KEEPs | Counts by guard and home directory | One per directory and rename |
| A new file inherits its source's restriction | A table from source to file | One per such file |

The decisions themselves are the core's functions per node and per path. The index only finds their inputs.

## Decisions

Only the chosen options were built. The sizes of the others are estimates.

**Records stay in the entry that shows them.** At their home they would never move, but each sweep and plan of a renamed file would need
a second lookup. As it is, an entry decodes from its row and the cached chains, because the row has the results that depend on other rows.

**A cursor moves descendants, and installs wait for it.** A path is computed from the positions of the ancestors, and never from their entries.
So visiting a node again is always correct, whatever moved meanwhile, and a cursor is only a range and a position. While two large directories swap
names, their files share paths and look like conflicts. Correcting each entry when it is read would avoid the wait, but makes reads write, and leaves child counts
and listings wrong. A directory of up to about 256 entries moves within the merge.

**A node moves with its ancestors.** Otherwise a new file could be stored under its directory's new path while the directory still had its old
entry, and the cursor of a second rename would miss it.

**Guards are counted per directory.** A row per KEEP would cost about 90 bytes for each renamed file. The price is that a changed guard visits
all entries of those directories.

**A local file is found from its node's home.** The previous index passed a list of source paths along with each move, so the list depended on the order
of merges. The new one follows from the local rows.

**The migration feeds old records to the same code.** It has no projection rules of its own.

## What the comparison found

`IncrementalProjectionTest` draws records without any working copy, for 12 nodes on 3 devices with queues, gaps, checkpoints and restarts. It compares the entries
with the pure projection after every step.

| Wrong guess | Seeds | Correction |
|---|---|---|
| An implied directory can count as shown while its *path* has a child. I expected that to be harmless, and made the test tolerate it. | Most of 14 failures in 60 | If its own children are displaced, it shares the path with another directory and makes that owner-only. Shown children are now counted per node, and the comparison is exact. |
| A source's dependents are listed before it changes | 1 in 60 | One of the same home can arrive with it. |
| A checkpoint must revisit the published KEEPs | 1 in 300 | Also the queued ones. |

## Measurements

One thread merged 400,000 files in directories of 25 into a SQLite store in memory, and then a rename of 50,000. These are that thread's CPU times, as the range of
three alternating runs on a busy machine.

| | ccf68664 | Now |
|---|---|---|
| Keys and values per file | 165 bytes | 185 |
| The same for a renamed file | 328 | 370 |
| Merge of a new file | 10.0-10.6 µs | 17.7-18.8 |
| Recording a local file | 5.4-6.1 µs | 8.4-9.2 |
| Sweep, per entry | 2.0-2.2 µs | 3.1-3.3 |
| Merge of the rename's records | 2.6-2.7 s | 2.7-2.9 |
| Then until every file has its new path | 0 | 2.7-3.2 s |
| Then the pass over the guard, which delays no install | 0 | 1.4-1.6 s |
| Longest merge of 1,024 records | 235-294 ms | 160-176 |
| Longest slice | | 30-41 ms |

With 2 million files, one run gave 188 bytes and 12.8 µs per file, and the same rename took 2.3 s, 2.7 s and 1.2 s. So its cost does not grow with the folder.
Migrating those files from version 9 took 89 s of CPU in a heap of 200 MB, during which the device does nothing else.

The profile of a merge is flat: no method has 4% of the samples. The pass over the guard usually finds nothing, since the cursor has visited the same nodes.
A count of unapplied KEEPs per guard would skip it.

`bin/bench m3 --scale 0.125 --servers 10 --seed 1` counts the index and `.flette` on the worst device. Each figure is one run with 50,000 files.

| | Bytes per file | Index | Recovery journal |
|---|---|---|---|
| ccf68664 | 264 | | None |
| First version | 1,278 | 232 (at 20,000 files) | 1,009 on the importer, 233 on the reader (at 20,000) |
| Compressed snapshot, and compaction when idle | 324 | 231-251 | 71-73 |

The journal's threshold had counted the transactions that ran during its snapshot. **The target of 300 is missed by 8%.** Two ways remain: a store is
compacted only once an eighth of it is unused, which was 20 bytes here, and each record repeats its replica ID, author and holders, about 18 bytes.
