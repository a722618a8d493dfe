# An offline rebuild undid deletes and renames

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a move to another disk or a lost index, and before the device had reached the servers, deleted files returned, and a renamed directory got both names.

**Cause.** Without the log no file is matched, and the row of an unmatched file that vanished was forgotten.

**Fix.** If that file had the content of its record, the record becomes one of a delete, which `LostChanges` recovers. While nothing is merged, the rows of a
renamed directory move, and [the rebuild finds the rename](rename-after-restored-backup.md).

**Attempts.** Giving the row the recorded dot as its base was rejected: without its version, the delete would win against a colleague's rename.
The recovery of unrecorded renames alone did not help, because the files under the new name were queued as new ones.

**Still open.** A directory that is deleted then returns, since its files' absence may be half of a rename. So does a file that is deleted after the rename of its directory.

**Cost.** None measured.

**Test.** `LostQueueScenarioTest.changeDuringAnOfflineRebuildIsPublished` and `regressions/files/offline_rebuild_undoes_changes.py`.
`LostQueueScenarioTest.directoryDeleteDuringAnOfflineRebuildIsPublished` is an expected failure.
