# After a copied home, a `chmod 600` misses a concurrent edit

**Found by.** An independent tester (a model), on real processes. 045537e3 has it too.

**Symptom.** A stopped laptop's home was copied, as to a new disk. Its user edited files that a colleague made owner-only. All 100 stayed readable on the laptop,
although every wait succeeded. In the opposite case, where the colleague had saved twice, the laptop's `chmod 600` of 16 of 100 files was never published.

**Cause.** `EditMatcher.matchEdit` gives the edited file the live view of its version, which already has the colleague's restriction. The row then counts it as applied,
and no install follows. For the opposite case, `FileMatcher.matchReplacedVersion` builds its row without `applyRecordedPermissions`, so the new mode looks like a local one.

**Fix.** The edit's row defers the restriction. An owner-only file whose successor is readable waits for the search of the history, which supplies its version.

**Cost.** Not measured.

**Tests.** `CopiedRootScenarioTest.restrictionAppliesToAConcurrentEdit`; `chmod_against_edit_after_copy.py`.
