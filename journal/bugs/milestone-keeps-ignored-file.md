# A milestone kept an ignored file

**Found by.** An independent tester (a model), on real processes: `regressions/load/milestone_keeps_ignored_file.py`.

**Symptom.** A file that was synced before its ignore rule was in the milestone, in its outdated version, for 10 years.

**Cause.** A rule publishes no delete, and the milestone projected the log without the filter.

**Fix.** The ignore rules apply to the projection, and an ignored root is refused. An archive still has everything, because a purge
relies on it for all that the grid has.

**Attempts.** An independent tester (a model) found two faults in the first fix. It omitted the paths entirely, so `--remove-new` deleted them once
the rule had ended (`regressions/files/milestone_remove_new_deletes_ignored_file.py`); they now have an entry without a version. And it used the
device's whole filter, which also ignores locally withheld paths, and so omitted a colleague's saves there
(`milestone_omits_save_below_withheld_directory.py`); now only the shared rules apply, and faulty or pending rules refuse the command.

**Cost.** One check of the rules per path (not measured).

**Tests.** `MilestoneContentScenarioTest`.
