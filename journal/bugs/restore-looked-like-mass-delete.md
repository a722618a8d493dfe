# Other devices advised undoing a restore

After `restore --remove-new` had removed ransomware's files, the advice would have brought 3,184 of them back.

**Cause.** The log did not tell a restore's deletes from a user's.

**Fix.** Such a record has a flag. Its notice names the restore, offers no undo, and is not in the metric. The notice stays, because a wrong time removes colleagues' work.
A delete that is captured only after a restart lacks the flag. Inferring a restore from nearby records would have been a guess, since ransomware also creates files as it deletes.

**Test.** `RestoreOutcomeScenarioTest.filesThatARestoreRemovesAreReportedAsSuch`.
