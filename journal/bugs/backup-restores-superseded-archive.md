# A backup returned an earlier archive as the tree of a later time

**Found by:** an independent tester (a model).

**Symptom:** A folder was archived, reopened, edited and archived again, the last three between two backup runs. `backup restore --at` a
time after the edit wrote the first archive, with exit code 0 and no warning.

**Cause:** `BackupMilestones.findFinalArchive` takes the newest archive before the time that follows every complete run. Nothing records
that the folder was reopened, and a later archive is not taken as evidence. By reading, the default restore also returns such an archive if
all runs after the reopening are partial.

**Fix.** Open.

**Tests:** `regressions/load/backup_restores_superseded_archive.py`.
