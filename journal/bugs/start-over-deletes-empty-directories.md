# Starting over deletes a tree of empty directories everywhere

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `rm -r state Projects/*` in a folder without files deletes its directories on every device. 0b4be7ca downloads them again.

**Cause.** Since c71fcee4, `EmptiedRootCheck.isEmptied` requires a vanished file.

**Fix.** A root without any recorded entry is emptied even if it had no file, unless one of its directories has a recorded inode. `EmptiedRootScenarioTest.treeWithoutFiles*` has both.

**Cost.** Not measured.

**Test.** `start_over_deletes_empty_directories.py`.
