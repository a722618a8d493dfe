# The second delete in a renamed conflict was dropped

**Found by:** the simulator (seeds 1457, 2005 and 7695 of `3e75902`).

**Symptom:** A file in conflict had been renamed at any earlier time. Two users each deleted one version, within 1 s or while one was offline. The later delete was
not published, and its version returned. So was one user's delete of the main file, if those of its copies were sealed just before it (seed 1457).

**Cause:** The first delete leaves a location without dots. [An earlier fix](partial-delete-ends-rename-protection.md) took any such location that a removal had
not seen for a concurrent rename, even at the removal's own path.

**Fix:** It counts only against a delete at another path.

**Cost:** After a rename, its reversal and the delete of one version, the other version no longer survives an offline delete.

**Test:** `UndoneDeleteScenarioTest.deletesOfBothVersionsAfterARenameRemoveTheFile`.
