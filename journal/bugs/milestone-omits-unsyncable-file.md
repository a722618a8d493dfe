# A milestone silently omitted a file that cannot be synced

**Found by.** An independent tester (a model), on real processes: `regressions/load/milestone_omits_unsyncable_file.py`.

**Symptom.** With a Latin-1 name, or the NFD form of a synced name, in the directory, `milestone create` exited with 0 without that file.

**Cause.** It failed only for the blocked paths that fail a wait. A name that can never be synced is a notice there, by design.

**Fix.** It also fails for `FolderStatusReporter.streamUnsyncable`: every such entry that no rule ignores.

**Cost.** A socket or a mount point in the directory needs an ignore rule before a milestone.

**Tests.** `MilestoneContentScenarioTest.failsWithANameThatCannotBeSynced`.
