# A queued change raced with a `chmod` or a directory's rename of ccf6866

**Symptom.** One device had published a change under ccf6866, and another had queued one. After the upgrade, a file with a new extension
was readable despite a `chmod 600` and kept its old name too (A29). Two renames of a directory left an empty one (H9).

**Causes.**

1. In log format 2 a `chmod` is a SAVE, so it counts as an edit. A file with a new extension names no source. A moved directory has another ID than
   a queued operation names. That release finished these races with further records, which the translation cannot supply.
2. The migration captured settled deletes before the first scan could find their new names.
3. A queued new name had a delayed copy, whose path was read before the first scan. Only a scan pairs the halves of a rename, so the file was
   captured without its source. This cause needed no upgrade: invalid ignore rules and a restart gave the same result.

**Fix.** `LegacyRaces` queues follow-up operations at the seal, from the merged state and, for a `chmod`, the retained history. A settled
delete stays a removed row unless other queued work needs its path. The read of a delayed path waits for its scan.

| State | Races that pass, of 16: stopped | Paused or offline |
|---|---|---|
| Fixes 1 and 2 | 16 | 12 |
| All three | 16 | 16 |

The script has 18 races now.

**Wrong guess.** Finding the source by inode in the migration does not help an unchanged file, because that is not in the spool. It is kept for edited ones.
At first it compared only the inode number, so an unrelated new file that had reused one became owner-only.

The first fix had [a crash](unit-started-twice.md).

**Tests.** `regressions/load/races_at_upgrade.py`; `MissedRestrictionScenarioTest#delayedSaveWithANewExtension*`.
