# Replacing the data model, and its cost

## Stages or one change

The design had three stages: choices and the journal, then renames, then the queue. The first two would each have adapted code that the next
deletes. All three were built at once on a branch instead, from written contracts between the core, the formats, the index, capture, the queue and the journal.
The fallback, moves with content and whole paths, was not needed.

| Commit | Simulator seeds that fail | Main cause |
|---|---|---|
| First build that ran | 119 of 200 | The row of an acknowledged operation was never deleted, so a restart published it again |
| c45fa65b | 16 of 300 | An install that waited for ever; `rm -r` against a rename lost the files |
| 15775916 | 61 of 300 | A change that was landed without running a seed |
| c60dd056 | 4 of 400 | Various |
| 039b8d41 | 23 of 10,000 | [Various](open-violations.md#simulator) |

The simulator missed several bugs that real processes showed within minutes: a crash after an upgrade, a journal snapshot that lacked a chain, and lost
restrictions. It never upgrades or runs `chmod`, and its folders fit in one slice of a cursor or snapshot. Those are the next things to add to it.

The design expected to save 3,500 lines. `flette-device` instead grew from 47,077 to 49,772, which includes the migration and about 30 unrelated fixes.
`engine/` had 60 files instead of 77, and was [split later](device-packages.md). Several checks [became weaker](tree-model-checks.md).

## Cost

`bin/bench s3 s5r --timeout 60`, alternating, on a quiet AMD EPYC machine with 32 cores, with random seeds.

| | ccf68664 | 93345f94 |
|---|---|---|
| Import of 50,000 files, s | 10.6, 9.0, 9.4 | 17.0, 17.5 |
| Its writer's CPU time, s | 36, 31, 32 | 48, 47 |
| Its readers' CPU time, s | 108, 89, 90 | 97, 97 |
| Rename of that tree, s | 12.6, 12.3, 12.4 | 24.0, 27.3 |
| Sent for the rename before coding, MB | 0.97, 0.97, 0.98 | 3.94, 3.94 |

The third run of 93345f94 exceeded the limit of 150 s for both rows, and left no figures. The other two took 131 and 140 s. Whether it was slow or stalled is unknown.

`bin/bench s1 s2e --timeout 90`, in the same way:

| | ccf68664 | 039b8d41 |
|---|---|---|
| Save during an import, 99th percentile, ms | 345, 265, 396 | 673, 653, 562 |
| The same, median | 128, 102, 100 | 196, 162, 146 |
| Save among 25 files, median, ms | 27.0, 25.4, 25.3 | 30.1, 28.2, 29.9 |

All miss their targets, which are 25% for the rename and 10% otherwise. The writer's profile is flat, but it projects and stores each new file twice: when it is queued, and when it is sealed.
[tree-model-cost.md](tree-model-cost.md) continues from here.

## The regression scripts

The `long` and `open` groups first ran on the tree model on dd24edb0. The cases that failed or were not reached ran again on 4406a45f, and one after its correction. So each has
passed, but not all on one commit.

| Failures | Cause |
|---|---|
| 5 scripts | They expected an outcome that the changelog lists as changed. |
| 2 | They waited for success beside a withheld file. |
| `renamed_save_is_published_twice.py` | Its setup required a rename to overtake the file's save, which one queue does not do. |
| `offline_rebuild_undoes_changes.py`, `resolve_destroys_withheld_file.py` | F11 and U13 |
| `rename_large_directory.py` | KEEPs exceeded its limit of a tenth of the import. The [format](formats-of-0.2.md#decisions-in-segment-3) changed, and the limit did not. |
| 4 large scripts | They timed out when four ran on four cores, and passed on twenty. |
| `stale_index_page.py`, `unchanged_timestamps.py` | A setup condition failed once, and `mkfs.exfat` was missing. |

Running only the related tests before each commit let two errors through, which the whole suite found: two new tables with one key prefix, and
[a KEEP in a commit of its own](bugs/surviving-files-under-old-name.md). Running Error Prone on the changed files alone, with the others on the source path, took no less CPU time.
