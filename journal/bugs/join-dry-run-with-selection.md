# A join's dry run ignored the selection

**Found by.** An independent tester (a model), on real processes.

**Symptom.** It reported `same` for files that the join removed from the disk.

**Cause.** The options were not passed to it.

**Fix.** Such files are listed as `unselected`.

**Cost.** None. Both use one rule for an include that matches nothing.

**Test.** `regressions/files/join_dry_run_with_selection.py`; `MaintenanceCommandTest.joinPreviewKeepsFilesBesideAnUnmatchedInclude`.
