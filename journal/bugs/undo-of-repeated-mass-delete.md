# An undo restored nothing after two devices deleted one directory

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The undo reported one restored directory, and closed the notice.

**Cause.** It left out only the notice's own delete records.

**Fix.** A first pass collects the files that the notice's records deleted, and the undo leaves out every delete of those files.

**Cost.** An undo reads the directory's log once more.

**Test.** `RestoreIdentityScenarioTest#undoesADeleteThatAnotherDeviceRepeated`.
