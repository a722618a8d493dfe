# A file that survived the delete of its directory returned to an earlier name

**Found by.** Simulator seeds 617 and 896 on 039b8d41.

**Symptom.** `Draft` was renamed to `Final`. A device that lacked one of its files, because it was excluded or had not arrived, deleted `Final`. The file survived (P4), but in `Draft`.

**Cause.** The delete replaces the directory's rename, and collected all its guarded KEEPs. Only the file's SAVE then named the directory.

**Fix.** The delete leaves the KEEP of a file that is not deleted and has no row. It is then enabled, and supplies the name.

The model allows the old name, so changing the oracle was the alternative. But with a selection this needs no race. The cost is a rarer outcome: if a third user deleted that file concurrently with the rename, and the deleting device has not heard of it, the file survives.

**Test.** `DirectoryScenarioTest#excludedFilesKeepTheNewNameOfADeletedDirectory`.
