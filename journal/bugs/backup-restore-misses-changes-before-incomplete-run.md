# `backup restore --at` writes an older tree with exit code 0 if the later runs are incomplete

**Found by:** an independent tester (a model).

**Symptom.** A backup runs, a user saves version 2, the folder is archived, and the backup runs again. `--at` with a time between that save and the archive writes version 1 and exits
with 0. A warning says that the backup ends at the first run, although it has a later run and the archive. The same follows a run that reached too few servers.

**Promise.** A restore needs `--allow-partial` if the backup lacks changes before that time, "or if its only later runs are incomplete".

**Cause.** `BackupSearch.selectHistory` removes the partial runs, and then accepts the last remaining one for any later time. `BackupRestoreCommand.selectArchive` checks for
a gap only if an archive precedes the time. 045537e3 has the same selection.

**Fix.** The last complete run stands in only for a time after all runs. Any other time needs a complete run from then on.

**Cost.** From the code: such a restore needs `--allow-partial` even if nothing had changed.

**Tests.** `MilestoneScenarioTest#timeBetweenTheLastCompleteRun*`; `regressions/load/backup_restore_misses_changes_before_incomplete_run.py`
