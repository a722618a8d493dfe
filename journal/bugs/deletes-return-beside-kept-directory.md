# Deletes return although the evidence differs from a reset

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With the daemon stopped, 2 of 3 top-level entries are deleted, and the third, with 50 of the 52 files, stays. The 2 return if `state/` is removed, even if the third was renamed. They also return if `state/` is only an older backup. 0b4be7ca publishes the deletes.

**Cause.** Since c71fcee4, `EmptiedRootCheck` counts top-level names whatever the survivors hold or show. `mayBeReset` is also true for an outdated index, although the manual says "missing".

**Fix.** While some top-level entry remains, a renamed file or an older index shows that no reset took place. `EmptiedRootScenarioTest.deletesBeside*` has both.

**Cost.** Not measured.

**Test.** `deletes_return_beside_kept_directory.py`.
