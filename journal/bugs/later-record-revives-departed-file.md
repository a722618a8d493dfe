# A renamed file was in conflict with its old name's new file during a gap

**Found by.** The promise checker's long plan, on real processes.

**Symptom.** After `mv D/a D/b`, a new `D/a` and `mv D F`, a device that lacked only the first rename flagged `F/a` as a conflict of both files. A `chmod` of `D/b` had the same effect.

**Cause.** A file was hidden only if all its dots were departed. The later guarded KEEP or ATTRIBUTE was not, although it gives no name.

**Fix.** `NodeState.hasDeparted` ignores a record whose link is newer than those that give the file its path. Ignoring every disabled KEEP would also hide a file that a directory's rename has brought to that path.

The conflict still appears if the new file's guarded KEEP is missing too, because departed dots do not move with a directory (U20).

**Test.** `TreeModelTest#departedFileStaysHiddenAfterItsDirectoryIsRenamed`, `#versionHasNoConflictWithItsPredecessorInAnyGap`.
