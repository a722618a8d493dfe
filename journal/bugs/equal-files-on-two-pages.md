# A restore in pages wrote two equal files of one path twice

**Found by.** `RestoreModelTest`, seed 4084 on e8aeda3e.

**Symptom.** Two devices had moved files with equal bytes to one path. Every working copy showed one file, but an output of over 150,000 paths also had a conflict copy.

**Cause.** Pages go by home path. `RestoreRun` knew that an earlier page had taken the name, but not with which content.

**Fix.** It also keeps a hash of each path with its content, and omits a version that an earlier page has written there.

**Cost.** 8 more bytes of memory per restored version. Derived from the code.

**Test.** `RestorePlanScenarioTest#equalFilesAcrossPages*`.
