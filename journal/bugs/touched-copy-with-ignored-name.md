# A touched conflict copy with an ignored name was never removed

**Found by:** an independent tester (a model).

**Symptom:** With the rule `*.conflict-*`, the copy stayed after a resolution, blocked as changing.

**Cause:** Installs classified the copy by its owner, and reads by its own name, so its snapshot was never refreshed.

**Fix:** A read classifies an unchanged copy by its owner too.

**Cost:** None.

**Test:** `CopyChangeScenarioTest.touchedCopyWithAnIgnoredNameIsRemoved`, `ignored_conflict_copy_remains.py`.
