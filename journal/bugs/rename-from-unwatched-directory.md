# A file that left a just installed directory was published as new

Found by the simulator. A concurrent edit stayed at the old name.

**Cause.** The directory had no watch yet, and the file was too young to be taken for a renamed one.

**Fix.** `RecentInodes` remembers the last 4,096 indexed files. A new file with one of their inodes has its former path scanned
first. A file that was indexed in an earlier run is [covered by its birth time](move-during-first-scan.md).

**Test.** `RecoveryRaceScenarioTest.renameOutOfAJustInstalledDirectoryTakesAConcurrentEditAlong`.
