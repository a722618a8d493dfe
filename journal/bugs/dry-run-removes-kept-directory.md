# A dry run listed the removal of directories that the restore then skipped

**Found by.** Code review by a model.

**Cause.** It did not check that the directory would be empty. Ignored and skipped files keep it.

**Fix.** It makes the removal's check, without the entries that it has planned to remove.

**Test.** `RestoreIdentityScenarioTest.dryRunSkipsANewDirectoryThatAnIgnoredFileKeeps`.
