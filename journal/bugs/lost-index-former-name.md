# After a lost index, a file that was renamed back was deleted under both names

Found by an independent tester (a model). `plan.dwg.old` was renamed to `plan.dwg` while paused, and neither remained.

**Cause.** The new name matched its deleted version in the history, and the recorded delete of the old name was published too.

**Fix.** A file without a record of its own matches no old version if a recorded delete has its content. The first attempt changed
only the search of the history, but the replay of the log had matched the file before that.

**Test.** `RecoveredChangesScenarioTest.renameToAFormerNameWithAnotherExtensionSurvivesALostIndex` and
`lost_index_rename_to_former_name.py`.
