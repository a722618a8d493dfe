# A change before a restore's first scan was undone

**Cause.** A restored working copy is indexed only after it has been unchanged for 3 s, and a file gets its row only when it is hashed. An entry that vanished before that looked like one that
the restore had omitted, and was downloaded again.

**Why the simulator missed it.** Its hashing takes no time, so a change after 4 s always followed it. With 200 files on real processes, four of five changes were undone after 1 s, and none after 4 s or 12 s.
The simulator fails likewise after 1 s, and with 60 ms per disk job also from 3.8 s to 5 s.

**Fix.** The wait lists the tree anyway. `RestoredEntries` stores that listing in the index, with each file's hash from the copied journal. If a scan, a read or the installer's probe finds a listed
entry gone or replaced, it first gets the unmatched row that hashing would have given it, so the [existing rules](change-before-the-match.md) publish the change. A path's first row deletes its listing, so an install's removal never counts.
The hashing no longer overwrites a row with a file that was renamed over it.

A restore can delete files too. An entry that vanishes during the wait counts only if `.flette` is a whole copy and kept its marker, and no vanished file had its recorded inode and change time.
Otherwise, and if the daemon stops before the wait ends, the delete is that of [F9](../undecidable-cases.md#restores). Shortening the wait was rejected: it leaves the hashing's interval, and exposes slow restores.

**The first attempt** (d1e3ba95) kept 100,000 entries in memory, compared them twice, and gave up at the first merge. It was reverted, because an old backup then withheld only one of two files. The fix had only shifted the timing of an older race:

| Race | Effect | Fix |
|---|---|---|
| `ForgottenOperations` looks up a collected save's file before its hashing, and the file is matched before the withdrawal. | The save is published again, as a false conflict. | The withdrawal itself looks up the file. |
| A scan marks a directory as removed while its match is probed. | The probe's rejection applies to the new row, so the empty directory returns. | A rejection applies only to the probed row. |

**Tests.** In `ChangeDuringRebuildScenarioTest`, except the last:

| Without | Fails |
|---|---|
| The listing | 3 of 8 `offlineChangeVacates*` |
| Its sync | `changesBeforeTheHashingSurviveARestart` |
| Keeping a replaced row | 6 of 26 `changesDuringASlowStart*` |
| The fix of the second race | 8 of those 26 |
| The fix of the first race | `CollectedQueueScenarioTest#oldBackupWithholds*`, with timestamps |
