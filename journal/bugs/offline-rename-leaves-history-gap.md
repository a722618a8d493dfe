# After an offline change of the extension, the history had the file under neither name

**Found.** By an independent tester (a model), in about 12 of 80 random offline histories. `restore --remove-new` to a time in the gap deleted the file.

**Cause.** The old name's delete had the time of the rename. The renamed file was not spooled, so its new name began only with its next edit, touch or rename.

**Fix.** While the device cannot write, such a file gets a delayed copy, which is queued once the file changes in any way. An unchanged file is still sealed with its delete.
Queuing it at once would split every such pair. Dating the delete later needs no copy, but shows the wrong name and misses the first of two backup files.

**Failed attempt.** Copying a renamed conflict copy too revived a deleted file in `QueuedDeleteScenarioTest`. That rename is a choice, and needs no copy.

**Cost.** One local copy per file, from the budget of imports, so that it displaces no save. Beyond that budget the gap remains.

**Test.** `OfflineHistoryScenarioTest.newExtensionHasTheTimeOfItsRename` and `firstOfTwoBackupFilesIsInTheHistory`; the script `offline_rename_leaves_history_gap`.
