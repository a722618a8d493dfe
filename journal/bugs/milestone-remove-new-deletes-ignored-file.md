# A milestone's restore deletes a file that is older than the milestone

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A synced file had an ignore rule when the milestone was created. After the rule ended, `restore --milestone --remove-new` deleted the
file on every device, with exit code 0. `--at` and 045537e3 keep it.

**Cause.** `MilestoneUpload` now omits ignored files, and the milestone does not record that. `NewPathRemover` takes each path that it lacks for a
new one.

**Fix.** Fixed: [remove-new-loses-moved-files](remove-new-loses-moved-files.md), [milestone-keeps-ignored-file](milestone-keeps-ignored-file.md) has the change, its cost and its test.

**Tests.** `regressions/files/milestone_remove_new_deletes_ignored_file.py`.
