# A rename during an error in `.fletteignore` was published as a new file

Found by the simulator. A concurrent edit stayed at the old name.

**Cause.** No rename is examined while the rules are invalid, and the waiting file could be published before the scan that follows
their repair.

**Fix.** The end of that wait proposes the rename again.

**Test.** `RecoveryRaceScenarioTest.renameDuringAnErrorInTheIgnoreFileTakesAConcurrentEditAlong`.
