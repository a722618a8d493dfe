# A returning device published files that an acknowledged rule covered

An independent tester (a model) paused a laptop, added a rule elsewhere and created a matching file on the laptop. It was published
on return, because only deletes and moves waited for the log.

New paths now wait until the logs of the reachable servers are merged, which needs no quorum. Cost: one round trip after each
reconnection, and at most 30 s behind a backlog. After those 30 s they [wait only for a rule](ignore-rule-behind-backlog.md). Edits of synced files do not wait.

Tests: `LateRuleScenarioTest.returningDeviceAppliesAnAcknowledgedRule`, and the script `ignore_rule_during_absence`.
