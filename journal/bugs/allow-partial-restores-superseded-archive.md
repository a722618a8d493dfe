# `backup restore --allow-partial` restores the archive of a reopened folder instead of its later changes

Found by: an independent tester (a model).

**Symptom.** A folder is archived, backed up and reopened, and a user saves a new version. Most servers are lost before the next run, which copies that
version and exits with 1. `backup restore --allow-partial` writes the archive's old version, with exit code 0 and no warning. Without the
archive, it writes the new one. 045537e3 has this too.

**Cause.** `BackupMilestones.indexFinalArchives` ignores every partial run, because the runs of a closed folder are partial too. `BackupRestoreCommand.selectArchive`
so takes the archive for the newest state, whatever `--allow-partial` says.

**Fix.** A run records whether the folder was open. If such a run follows the archive, the restore needs `--allow-partial`, and then uses that run. Runs of earlier releases lack the flag.
A grown vector is no substitute for it: the run of a closed folder also counts what an interrupted run has left.

**Cost.** Not measured.

**Tests.** `MilestoneScenarioTest#partialRunSupersedesAnArchiveOnlyIfTheFolderWasReopened`; `regressions/load/allow_partial_restores_superseded_archive.py`
