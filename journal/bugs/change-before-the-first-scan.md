# A change before a restore's first scan was undone

**Cause.** A restored working copy is indexed only after it has been unchanged for 3 s, and a file gets its row only when it is hashed. An entry that vanished before that looked like one that
the restore had omitted, and was downloaded again.

**Why the simulator missed it.** Its hashing takes no time, so a change after 4 s always followed it. With 200 files on real processes, four of five changes were undone after 1 s, and none after 4 s or 12 s.
The simulator fails likewise after 1 s, and with 60 ms per disk job also from 3.8 s to 5 s.

**Fix.** The wait lists the tree anyway. `RestoredEntries` keeps that listing, and takes each file's hash from the copied journal if size and time agree. A listed entry that has vanished gets the unmatched row that
a scan would have given it, so the [existing rules](change-before-the-match.md) publish the change. That is checked when the wait ends, and again when the hashing ends.
The hashing no longer overwrites such a row with a file that was renamed over it.

A restore can delete files too. No row is added unless `.flette` is a whole copy and kept its marker during the wait, nor if a vanished file still had its recorded inode and change time.
Shortening the wait was rejected: it leaves the hashing's interval, and exposes slow restores.

**Tests.** In `ChangeDuringRebuildScenarioTest`:

| Without | Fails |
|---|---|
| The whole fix | 3 of 8 `offlineChangeVacates*` |
| Keeping a replaced row | 1 of those 8 |
| The second check | 7 of 12 `offlineChangesDuringASlowStart*` |
| The inode and change time condition | `deleteByARestoreInPlace*` |

**Open.** A vanished entry is still downloaded again in these cases. None loses a version.

- It vanishes between the wait and its hashing, and a server is reached before the hashing ends. An install could then have removed it.
- The daemon restarts before the check, or the entry is not among the first 100,000. The listing is in memory.
- The backup was restored over the present `.flette`.

`mv A Z` alone never failed here. The original run had 40 changed trees at once, which probably exceeded the 32 missing directories of `UnrecordedRenames`.

**Reverted.** With this fix (d1e3ba95), a wait in `CollectedQueueScenarioTest#oldBackupWithholds*` named only one of two withheld files. That is not traced, so the
fix and its tests are out, and F14 is open.
