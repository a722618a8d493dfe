# The restore of a renamed directory omitted files around an offline change

**Found by.** An independent tester (a model); the second case by a test of the first fix's neighbours.

**Symptom.** `restore --at` exited with 0 without a file that was edited offline before the rename, or that was created while the rename was queued offline.

**Cause.** The edit has the time of its save and the path of its publication. The new file had not followed the rename yet. Both were outside the
directory's path at that time.

**Fix.** A change gets the path from before the later moves in its context. A file whose next move only follows the directory's rename counts as inside it.

**Test.** `BackdatedChangeScenarioTest.offlineSaveIsInItsDirectoryBeforeALaterRename` and `restoresAFileThatFollowedARenameLater`;
`restore_omits_offline_edit_before_rename.py`.
