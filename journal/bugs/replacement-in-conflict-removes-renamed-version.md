# A re-created file in conflict replaces a renamed version

**Found by.** An independent tester (a model), on real processes. It is the remainder of [an earlier fix](conflict-makes-recreated-directory-a-save.md). 77487081 loses the version too.

**Symptom.** A colleague renamed `Current` to `Archive`, while a user removed it and copied a changed copy back, including a conflict copy. The new main file
replaced the user's version in `Archive`, and the new `Current` lacked it. The latter is new: 77487081 kept the new files together, in `Archive`.

**Cause.** `RecreatedDirectories.hasRemainingConflictCopy` keeps that file a save of its former node, which follows the rename.

**Fix.** Open. Two attempts failed:

| Attempt | Against the rename | Against a colleague's delete of the copy's version |
|---|---|---|
| The main file is deleted and created like any other. | The renamed version is still lost. | That delete is a choice of the copy, so the file has three versions: the save, its predecessor and the rejected one. |
| The whole conflict is deleted, and the copy is published as an ordinary file. | Every version survives. | The rejected version returns, and so does the save's predecessor, which the colleague has kept. |

Both fail `OverwritingRenameScenarioTest#slowSaveOfAConflictIsNoChoice`, and so would bring back [a fixed bug](replacement-removes-renamed-version.md). The user's disk has the same evidence in both races.
By the merge rules, no operation gives both outcomes. A colleague's delete removes the copy's version only while its own SAVE is live, and that SAVE supersedes the rename's KEEP of the main version
(`PathProjector.hasSupersedingSave`). Another rule there would make releases show different trees.

**Test.** Expected to fail: `BundleSaveScenarioTest#fileWhoseConflictCopy*` and `replacement_in_conflict_removes_renamed_version.py`.

**Cost.** None, since the code is unchanged.
