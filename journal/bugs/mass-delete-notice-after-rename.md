# A mass-delete notice did not end after a rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The files were back below a renamed directory, and other devices kept the notice.

**Cause.** They looked for each file only at the path of its delete.

**Fix.** They also look where its directory has moved.

**Cost.** None measured.

**Test.** `RestoreIdentityScenarioTest#noticeEndsEverywhereAfterARenameAndAnUndo`.
