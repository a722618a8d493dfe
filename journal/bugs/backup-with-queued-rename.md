# A backup's queued rename was published as duplicates

Found by an independent tester (a model). The user had undone the rename, and a restore then gave every device both names.

**Cause.** The records of a restored backup are not replayed, so its moved files matched nothing and were new.

**Fix.** A file with the exact content of such a record shows that version, and returns to the grid's path.

**Cost.** A rename that was never published is undone by the restore, like the backup's deletes. Both histories leave the same log.

**Test.** `UnrecordedChangeScenarioTest.backupWithARenameThatWasUndonePublishesNoDuplicate` and `backup_publishes_undone_rename.py`.
