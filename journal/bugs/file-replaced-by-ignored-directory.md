# The delete of a file was hidden by an ignored directory of its name

An independent tester (a model) replaced the synced link `cache` by a directory that the rule `cache/` ignores. The delete was never
published, because the path was classified by its new type. An entry that is ignored only for its type now counts as absent if the
index has one of the other type, as it already did under a default rule.

Tests: `LateRuleScenarioTest.deleteOfAFileIsPublishedIfAnIgnoredDirectoryTakesItsName`, and the script `file_replaced_by_ignored_directory`.
