# A slow save of an open document did not follow a rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A colleague renamed the directory of an open document. A save that left its name vacant for over 1 s became a new
file at the old path.

**Cause.** The absence counted as the removal of a duplicate, which dropped the row that links the old path to the moved file.

**Fix.** While a moved document has a lock file, its absence settles for up to 30 s.

**Attempts.** A wait just before the seal came too late: the delete had already settled, and the save was a new file.

**Cost.** The delete of such a document is up to 30 s later. After a longer gap the save stays at the old path.

**Test.** `FollowUpScenarioTest.slowSaveOfAnOpenDocumentFollowsTheRename`.
