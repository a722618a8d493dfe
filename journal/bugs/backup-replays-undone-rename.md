# A restored backup published a rename that its user had undone

Found by an independent tester (a model), after the fix for a move to another disk. The directory was renamed on every device.

**Cause.** The root agreed with the index of the same backup, as after a move, and the undo had published nothing that showed its
age.

**Fix.** The records of a copied root are used only if the index's file is older than the index's last rebuild, and so is no copy.
Without birth times they are not used.

**Test.** `RecoveredChangesScenarioTest.restoredBackupPublishesNoRenameThatWasUndone`.
`backup_publishes_undone_rename.py` stays an expected failure: the directory keeps its name, but the backup's files are also
published under the other one, as duplicates.
