# Removing a root with an ignored directory deleted files elsewhere

Found by an independent tester (a model). All 200 files that were removed before `Render/cache/` were deleted on the other device.

**Cause.** An ignored directory has no watch, so the time spent in it counted as the end of the removal.

**Fix.** While deletes are delayed, `IgnoredTrees` polls up to 20,000 entries of the ignored directories for one that has just
lost an entry. A removal that stays deeper than that in a larger tree can be missed.

**Test.** `RecoveredChangesScenarioTest.removalOfARootWithAnIgnoredTreeDeletesNothing`, `writerInAnIgnoredTreeDelaysNoDelete` and
`root_removal_with_ignored_tree.py`.
