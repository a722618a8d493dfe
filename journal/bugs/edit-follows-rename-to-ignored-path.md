# Saves vanished when a concurrent rename brought them under an ignore rule

**Found.** By an independent tester (a model). With the rules `*.bak` and `!Delivery/*.bak`, a rename of `Delivery` removed a
laptop's offline saves from every working copy.

**Cause.** The old path was dead, so its file was removed, and the new path was ignored, so nothing was installed there.

**Fix.** An ignored path has a task while a file in the working copy has moved there. The file follows its move, as it did on the
disk of the mover, and missing directories are created for it.

**Test.** `QueuedDeleteScenarioTest.savesStayInAWorkingCopyIfARenameLeadsToAnIgnoredPath`; the regression case
`edit_follows_rename_to_ignored_path`.
