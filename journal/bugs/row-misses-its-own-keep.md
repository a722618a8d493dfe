# A file that was deleted during the capture of a rename returned

**Found by.** Simulator seed 22566 on 039b8d41 (P2).

**Symptom.** A user renamed a directory and deleted a file in it 1 s later. A colleague deleted the whole directory. The file returned.

**Cause.** The rename tested twice whether the file was on disk: to create its guarded KEEP, and to add that KEEP to its row. After a delete in between, the REMOVE lacked the KEEP.

**Fix.** `RowTree` evaluates that test once per action.

**Test.** `DirectoryScenarioTest#fileThatIsDeletedDuringTheCaptureOfARenameStaysDeleted`.
