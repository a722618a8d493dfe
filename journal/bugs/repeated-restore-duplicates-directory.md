# A second restore brought an undone rename back as a duplicate

**Found by.** An independent tester (a model), who read the fix of [restores by identity](restore-overwrites-unrelated-file.md).

**Symptom.** After `--remove-new` had undone a rename, the same restore without it recreated the wrong name.

**Cause.** The first restore had created new files, and the deleted originals were sent to their last names.

**Fix.** A deleted entry whose restored copy is at its former path stays there.

**Cost.** None measured.

**Test.** `RestoreIdentityScenarioTest#repeatedRestoreLeavesAnUndoneRenameAlone`.
