# Restoring one file published its owner-only directory as 0755

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The deleted directory returned with the default mode on every device.

**Cause.** The query did not read the ancestors of the restored path.

**Fix.** The restore reads the history of deleted ancestors, and gives each its last permissions.

**Cost.** One more query, of the whole deleted directory.

**Test.** `RestoreIdentityScenarioTest#recreatesAnOwnerOnlyParentAsOwnerOnly`,
`regressions/files/restore_into_owner_only_directory.py`.
