# Open: a rename during the first scan is published as a new file

Found by the simulator. A file is saved and at once moved out of a directory that the first scan has not reached. A concurrent edit then stays
at the old name. No version is lost.

**Cause.** It looks like an ordinary save through a temporary file, and making those wait for the first scan would delay them by minutes.

**Fix.** None was attempted beyond this analysis.

**Test.** Expected failure: `RecoveryRaceScenarioTest.renameOutOfAnUnwatchedDirectoryTakesAConcurrentEditAlong`.
