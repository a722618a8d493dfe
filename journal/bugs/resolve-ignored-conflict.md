# `resolve` at an ignored path did nothing

**Found by:** an independent tester (a model).

**Symptom:** It reported success, the conflict stayed, and one change stayed queued.

**Cause:** It marked an ignored row as unpublished, and those are never published.

**Fix:** It refuses, and names the ignore file. A device without the files can still resolve the conflict.

**Cost:** None.

**Test:** `ResolutionScenarioTest.resolutionAtAnIgnoredPathIsRefused`, `resolve_ignored_conflict.py`.
