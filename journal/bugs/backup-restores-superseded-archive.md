# `backup restore --at` returned the first archive of a reopened folder

**Found by.** An independent tester (a model), on real processes: `regressions/load/backup_restores_superseded_archive.py`.

**Symptom.** A folder was archived, reopened, changed and archived again between two runs. A restore to a time after the change gave the first
archive, with exit code 0 and no warning.

**Cause.** An archive counted as the tree of every later time without a complete run.

**Fix.** If an archive of another retirement follows with no complete run, the time in between needs `--allow-partial`.

**Attempts.** The first fix also refused between two archives of a folder that was never reopened
(`regressions/files/backup_restore_invents_gap_between_archives.py`, by an independent tester, a model).

**Cost.** The optional `MilestoneLabel.retirement_millis`. Between archives without it, a reopening is assumed.

**Tests.** `ArchiveCommandTest.earlierArchiveDoesNotCoverAnInterruptedArchiving`.
