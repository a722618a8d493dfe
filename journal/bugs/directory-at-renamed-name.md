# A directory at a renamed file's old name removes the file too early

**Found by** the simulator, once its oracle no longer excused a directory at the old name. An earlier analysis had taken such a
seed (2839 of 9c818263) for an error of the oracle.

**Symptom.** A user renames `plan` to `archived.old` and creates a directory `plan`. Other devices have the file under neither name
until the new name is published, which takes as long as its upload, or as it stays open.

**Cause.** A new directory takes over the row of the file that it replaces. The row then has no inode number that leads to the new
name, so neither the directory nor its later delete waited for that.

**Fix.** `RenameCandidates.listReplacedFileTargets` finds the new name from the source that the scan recorded. The directory also
waits for its acknowledgement, because the commits of two lanes can arrive in either order; a row of `ReconcilerTest` has that.

**Cost.** Such a directory and the files in it wait up to 30 s. The source is in memory, so a restart in between ends the wait.

**Test.** `ReplacedNameScenarioTest#fileWhoseOldNameBecomesADirectoryIsNeverAbsent`.
