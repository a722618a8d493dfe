# A re-created file in conflict replaces a renamed version

**Found by.** An independent tester (a model), on real processes. It is the remainder of [an earlier fix](conflict-makes-recreated-directory-a-save.md). 77487081 loses the version too.

**Symptom.** A colleague renamed `Current` to `Archive`, while a user removed it and copied a changed copy back, including a conflict copy. The new main file
replaced the user's version in `Archive`, and the new `Current` lacked it. The latter is new: 77487081 kept the new files together, in `Archive`.

**Cause.** `RecreatedDirectories.hasRemainingConflictCopy` keeps that file a save of its former node, which follows the rename.

**Fix.** Open.

**Test.** `replacement_in_conflict_removes_renamed_version.py`.

**Cost.** None, since the code is unchanged.
