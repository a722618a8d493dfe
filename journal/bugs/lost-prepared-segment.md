# A lost prepared segment hung the readers' waits

Found by an independent tester (a model).

**How it showed.** The writer published the file again, but 2 holders announced the old commit, and readers waited for its segment for days.

**Cause.** Only a checkpoint ends that wait, and none was due.

**Fix.** A lost segment makes a checkpoint due at once. Its dots are in the index until then, because at first a restart of the writer forgot them.

**Cost.** One checkpoint.

**Test.** `LostSegmentScenarioTest.readersDoNotWaitForTheCommitThatTwoHoldersAnnounce`.
