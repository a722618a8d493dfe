# A milestone kept an ignored file

**Found by.** An independent tester (a model), on real processes: `regressions/load/milestone_keeps_ignored_file.py`.

**Symptom.** A file that was synced before its ignore rule was in the milestone, in its outdated version, for 10 years.

**Cause.** A rule publishes no delete, and the milestone projected the log without the filter.

**Fix.** The device's filter applies to the projection, and an ignored root is refused. An archive still has everything, because a purge
relies on it for all that the grid has.

**Cost.** One check of the rules per path (not measured).

**Tests.** `MilestoneContentScenarioTest.omitsFilesThatWerePublishedBeforeTheirRule`.
