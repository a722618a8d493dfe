# An old version returned after an index loss during a rename

Found by the simulator. A colleague's edit was published again as a new file.

**Cause.** It was installed at the target of an unpublished move, and the index was lost before `shown-v1` recorded that.

**Fix.** While the folder is writable, such an install waits for the commit of the move, for at most 30 s.

**Test.** `RecoveryRaceScenarioTest.editThatArrivesAtAnUnpublishedMoveDoesNotReturnAfterALostIndex`.
