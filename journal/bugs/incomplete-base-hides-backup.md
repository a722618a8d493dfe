# `backup restore --allow-partial` restored less than without the option

**Found by.** An independent tester (a model), on real processes: `regressions/load/allow_partial_omits_backed_up_files.py`.

**Symptom.** After a run that reached only 2 servers, the option restored none of the files of the previous, complete run.

**Cause.** The failed run had stored the header of a new base without its pages. That base replaced the log that the backup had.

**Fix.** `BackupSearch` skips a base whose pages were never all copied, if a complete run precedes it. A base that only lacks some file's content
is still used, since it is the newer tree. A restore from a partial run now also warns of that.

**Cost.** None.

**Tests.** `OffsiteBackupScenarioTest.baseWithoutPagesHidesNoEarlierRun`.
