# A file that was saved and moved during the first scan was published as new

**Found by.** The simulator (seed 67593 of 4e3d4e6).

**Symptom.** A colleague's concurrent edit stayed at the old name.

**Cause.** The old directory had no watch yet. A file that was written in the last 250 ms counted as a save through a temporary file, and
did not wait for the scan that would find its old name.

**Fix.** If an event reports a new name for a file whose birth time precedes the daemon's start, the file waits for the scan.

**Cost.** One `stat` per event during the first scan. Such a file is published when that scan ends. It needs inode numbers and birth times.

**Test.** `RecoveryRaceScenarioTest.renameOutOfAnUnwatchedDirectoryTakesAConcurrentEditAlong`.
