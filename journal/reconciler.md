# One reconciler per path

## Problem

In 0.1.0 a path had two mutable state machines, one for publishing and one for installing. They excluded each other with a lock
table and a 500 ms poll, and talked through 16 callbacks. Seven classes wrote bases. Waiting was reference counting at about 60
places, and a lost index ran a second engine that paused the first. About 27 of the simulator's 32 bugs were in this layer, and no
decision in it could be tested without a cluster. The rules against unintended deletes would each have added a flag to both machines.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Order of work | Write the new engine, and put the new delete rules only there. Scenario tests for those rules were written against the old engine by another author: 71 of 82 failed on it. | Fixing the old engine first: every fix would have been written twice. |
| Facts | Read-only interfaces, evaluated on demand. | A record: listing a directory's children for every decision is too slow. |
| Conflict copies | Each is a path with its own task. | Jobs of the owner's task: an owner that uploads for ten minutes must still get copies beside it, which means two steps per task. |
| Downloads | Not exclusive; the task waits and can be woken. | One step per path for everything: a save would wait for the download of a newer version. |
| A version that is replaced during its download | Install it anyway, and keep the newest dead copy until its successor is shown. | Pinning the owner's whole state: it needs rules for unpinning after every local commit. |
| Waits | Each task has a generation, and its share of the counts is derived from its state after every change. A blocked task keeps its generation. | Recovery counters and three retry loops, as before. |
| Missing files during a rebuild | Probe the name when an install finds no row. | Rows without hashes, written by the scanner: a new row format, and nothing installs until a slow scan ends. |
| Matching during the replay of the log | Only against what is live; one search of the history does the rest. | Matching every record as it is merged: it needed a delayed subscription and a table of recent paths. |
| 60,000 failing downloads | Beyond 1,024, a failed task is dropped, and a sweep returns to it. | Keeping them: they used up the task budget, and the sweep never reached readable files. |

## Deletes

| Case | Rule | Alternative |
|---|---|---|
| Delete, then exclude the directory | The row is marked as removed at the first observation. | Publishing every delete outside the selection: excluding a directory and then removing it by hand would delete it for everyone. |
| Move to a path that can be read but not published | Both halves are paired, and the delete waits for the target. For this, new files under an invalid ignore file became tasks instead of scan problems. | |
| Move to an unreadable or illegal name | The delete waits if such a path first appeared within 10 s of it. Those times are stored. | Comparing change times: later saves in the source directory erase the evidence. Holding all deletes: one `lost+found` would stop them for ever. |
| No write access | A stored mark lasts from the loss until the scan after the next grant. | Checking access when the delete is sealed: the grant arrives before the first scan of a device that was off. |
| A synced file that is now ignored | Its directory is no longer created for its sake. | Publishing its delete: a rename of the parent would delete it. |

## Wrong guesses

The first version passed 198 of 200 seeds and 393 of 401 scenario cases. Thousands of seeds and the widened checks then found:

- Both halves of a rename waited for each other when the target vanished, because a waiting delete was never read again.
- A probe that failed counted as "name taken", and nothing returned to the path. The end of the hashing now sweeps.
- A wait ended while a spooled save was queued, because the save's change was created anew with a later generation.
- "A directory that waits for its children need not count, since they do" is false when a child is being swapped.
- A missing root was treated like a rejected upload, which does not delay the end of the hashing. A stale file was published.
- Deleting a conflict copy revived a main file that was saved and deleted within the settling second.
- Deleting a file without write access dropped the base of its spooled save.
- A spooled save was replaced by the next one before its lost commit was noticed. The next one now waits for the acknowledgement.

## The rebuild on two cores

The simulator has no processor limit and no 50,000-file imports, so the promise checker's lost-index plan found what it could not.

| Run | Result | Cause | Change |
|---|---|---|---|
| 1 | 365 misses of P5, up to 189 s | The wait for the end of a restore lasted as long as the user kept saving, even when only the index was lost. | Only evidence of a restored working copy starts that wait, and missing files are shown first. |
| 2 | 2 misses, 61 and 71 s | The hashing of existing files competed with an import's installs. | The hashing pauses while installs use the processor. |
| 2 | Two live files were removed from the rebuilding device, and came back | Probably a file whose move was not merged yet, which looked replaced. No test reproduces it. | A replaced version is matched only after the replay. |
