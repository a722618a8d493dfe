# `backup restore --at` returned the first archive of a reopened folder

**Found by.** An independent tester (a model), on real processes: `regressions/load/backup_restores_superseded_archive.py`.

**Symptom.** A folder was archived, reopened, changed and archived again between two runs. A restore to a time after the change gave the first
archive, with exit code 0 and no warning.

**Cause.** An archive counted as the tree of every later time without a complete run.

**Fix.** If a later archive follows with no complete run, the time in between needs `--allow-partial`.

**Cost.** That also applies between two archives of a folder that was never reopened, which a backup cannot tell apart.

**Tests.** `ArchiveCommandTest.earlierArchiveDoesNotCoverAnInterruptedArchiving`.
