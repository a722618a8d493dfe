# A colleague's rename and rule update published ignored files

An independent tester (a model) had a colleague rename `Office` to `Admin` and replace the rule `Office/Private/` by `Admin/Private/`.
A receiver moves only synced entries, so its ignored directory stayed under `Office`, where no rule covered it any more.

If an edit ends a rule while a renamed directory's old path still exists on the device, the entries that it uncovers there are now
[withheld](uncovered-ignored-files.md). Moving the ignored entries with the rename was rejected: without an update of the rule, that would uncover them.
An edit that arrives before its rename is still an ordinary removal of a rule.

Tests: `UncoveredFileScenarioTest.fileThatAColleaguesRenameLeftBehindIsWithheld`, and the script `ignored_directory_follows_rule`.

Another independent tester (a model) showed that the writer itself reversed the order, since a rename settles for 1 s and an edit does not. A save of the ignore file
now waits up to 10 s for the device's renames. Tests: `ruleUpdateDoesNotOvertakeItsRename`, and the script `rule_overtakes_rename`.
