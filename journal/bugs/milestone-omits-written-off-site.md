# A milestone omitted the saves of a written-off site

**Found by.** An independent tester (a model), on real processes: `regressions/load/milestone_omits_written_off_site.py`.

**Symptom.** `milestone create` exited with 0 and kept a replaced version, while `wait --until synced` exited with 1.

**Cause.** Its barrier and its search of the log both accept a majority that has written off the others. So did the searches of `history`,
`restore` and `undo`, and a backup recorded such a run as complete.

**Fix.** The milestone uses the barrier of the sync wait. Those searches report a partial view; joins and rebuilds still accept the majority.

**Cost.** No milestone can be created, and a restore to a time needs `--allow-partial`, while a site of 10 is written off.

**Tests.** `RemovedServerScenarioTest.milestoneAndHistoryDoNotOmitTheBranchSilently`.
