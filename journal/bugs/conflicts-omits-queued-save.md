# `conflicts` omitted a conflict that was on disk

**Found by:** an independent tester (a model).

**Symptom:** With 9 servers, a local edit had a colleague's version beside it as a conflict copy, while the list and the count
were empty.

**Cause:** Both came from the published versions only.

**Fix:** `QueuedConflicts` adds the paths whose queued save has such a copy. The save is listed in place of its base, and can be
kept by its ID.

**Cost:** A set of paths in memory.

**Test:** `ResolutionScenarioTest.queuedSaveIsListedAsAConflictAndCanBeKept`, `conflicts_omits_shown_conflict.py`.
