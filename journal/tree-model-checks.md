# Checks that the tree model had weakened

**Problem.** A review (by a model) of the test files that lost the most lines in the [cutover](tree-model-cutover.md) found checks without a successor.
Each was compared with ccf6866, and restated for the new records. None of them found a bug in the product. One mutant found a gap in an oracle.

| Lost with | Check | Now |
|---|---|---|
| `MoveDevice` | 11 mutants of renames and touches | 11 `TREE_*` mutations, below |
| `MoveHistory` | A document has one path, with a name that a user gave it, whatever its `FileId`s are | `DocumentOracle`. A resolution over several documents starts a new one, since it continues only one node. |
| `MoveOracleTest` | Exact trees during gaps, also through a checkpoint | `tree-gaps.txt`. A move that overtakes an edit now shows that edit, because a KEEP has the content. |
| | A touch against a rename, an edit or a delete | A `touch` command, in the table and in the random histories |
| `HomeStatesTest` | A reused name accumulates no state; a touch unsettles its entry; pending dots | `IncrementalProjectionTest`. Pending dots are compared after every step, and not only after a complete merge. |
| `ReconcilerTest` | A stale read, a missing root, a rejected upload | These decisions had moved into `FactReader`, which has no table. `ChangeFacts.findRepeatedRead` is pure, and the rows are back. |
| `PublicationOracle` | A file's own move needs a write, unless the file is absent | The same for an unguarded KEEP. A guarded one needs a queued directory rename on that machine. |
| `CollectedVersionScenarioTest` | A restart leaves the whole `stat` of the log unchanged | That fails, rightly: the journal mirrors the transactions of the stop and the start, 1,350 bytes. The test requires the same inode and generation, and the former bytes as a prefix. |
| | A damaged last byte withholds the file | See below. |

The stricter oracles passed 6,500 histories of the core and 300 seeds of the simulator. The old reconciler rows for sealing and spooling
describe steps that no longer exist. They were not matched one by one with the queue's tests.

## Mutants

| ccf6866 | Now | Detected by |
|---|---|---|
| `DELETE_AND_CREATE`, `MOVE_REWRITES_CONTENT`, `EDIT_CREATES_FILE`, `TOUCH_IS_EDIT` | The same defects | Oracle and table |
| `MOVE_MAIN_ONLY`, `NO_COLLECTION` | The same defects | Oracle |
| `NO_DEPTH` | `TREE_NO_GUARDS` | Oracle and table |
| `NO_REPUBLISHING` | `TREE_NO_DESCENDANT_KEEPS` | Oracle and table |
| `NO_FOLLOW_UP` | `TREE_PARENT_BY_PATH` | Table |
| `NO_DEPARTED_DOTS` | The same defect | Table of gaps |
| `NO_GAP_CHECK` | Replaced by another defect during gaps, `TREE_EVERY_KEEP_USES_CONTEXT` | Oracle |

`TREE_NO_DESCENDANT_KEEPS` first survived 100 random histories. The oracle required a renamed file to survive only if the rename had
published a record for it, so a rename that published none excused itself. A directory's rename must now keep every descendant.

## The damaged last record

`shown-v1` was void after any damage, so its files were withheld. A damaged last record of the journal counts as a torn append, and the
earlier records still give each file its base. A file that a colleague has deleted, and whose version is collected, then goes to `.flette/discarded`.
The test now runs with and without the damage, and requires the same result, also for an edited and a new file. So the outcome
did change, to that of an intact journal. Damage to an earlier record still withholds.

## Planted faults

14 of 46 no longer matched the source. All are ported: 4 are caught by their named tests, and 10 by a seed no higher than 40. Four of them moved
from `MoveRules` and `FollowUps` into the core's name rule, capture and projection. One was outdated again within 20 minutes, by an unrelated fix:
a fault that matches text needs a run after each large change.
