# A restored home gives a later fetched file the mode of an evicted version

**Found by.** An independent tester (a model), on real processes. It is caused by [keeping the evicted files of a copied home](copied-home-forgets-evicted-files.md).

**Symptom.** A home is backed up after an owner-only file was evicted. A colleague lifts the restriction, and the device fetches the file. The backup's `state/` and `.flette` are then restored beside that file.
The daemon makes it owner-only. That stays local if the file is unchanged, and reaches every device if it was edited.

**Cause.** During the rebuild, `EvictedRows.restoreRow` cannot tell that file from the save of the evicted one, and applies the stricter mode.

**Fix.** Open; not attempted. The change that causes it is kept, because without it such a save is published readable.

**Cost.** None, since the code is unchanged.

**Test.** `restored_home_reapplies_evicted_mode.py`, an expected failure.
