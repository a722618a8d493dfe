# A lost index revived a file that was renamed and deleted

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Offline, `mv plan old; rm old; mv draft plan`, and a lost index. The deleted version became a conflict copy of `plan`.

**Cause.** A path has one record, and that of the second move had replaced that of the delete.

**Fix.** A live version that is recorded as changed, that no file on disk has, and whose path is the target of a recovered move, gets a delete in the spool.

**Limit.** No record has the intermediate name, so a colleague's concurrent edit conflicts at `plan` instead of surviving at `old`.

**Cost.** None.

**Test.** `LostQueueScenarioTest.renamedAndDeletedFileStaysDeletedIfAnotherTakesItsName` and `regressions/files/lost_index_revives_renamed_and_deleted_file.py`.
