# A clone's move stayed in a renamed directory

**Found by.** The simulator, in 7 of 10,000 seeds. The fix of [reused-directory-name.md](reused-directory-name.md) had caused it.

**Symptom.** After `mv D F` against `mv D/a.dwg D/c.dwg` on a clone of the same device, the file stayed in `D`.

**Cause.** A follow-up skips what the renamer has moved into the old name afterwards. It compared device names, which clones share.

**Fix.** A device needs no such guess about itself, because it has the row of its new directory. It therefore moves the entry if the
two moves have its name but different replicas. Comparing only replicas would be wrong: a large rename spans both lanes.

`ReusedDirectories` made the same comparison, so a clone's new file stayed too. It now counts only renames that predate the index, and a
recovered rename marks the directory at its old path as new at once.

**Cost.** Only the clones publish this follow-up.

**Test.** `FollowUpScenarioTest.moveByACloneOfTheRenamerFollowsTheRename` and `newFileOfACloneOfTheRenamerFollowsTheRename`.
