# Excluded files stayed behind after a rename under invalid ignore rules

**Found by.** Code review by a model, with [the fix of such renames](rename-with-invalid-rules.md).

**Symptom.** A directory whose files were all outside the selection was renamed while `.fletteignore` was invalid. Its files stayed at the old name.

**Cause.** Only the deletes of local files waited for their new names. The directory had none, so its delete was published before the correction.

**Fix.** The delete of a directory waits for a new directory that has its inode, while the rules are invalid.

**Cost.** `flette status` lists that delete as blocked until the correction. Without inode numbers, or offline, the old result remains.

**Test.** `InvalidRuleRenameScenarioTest#directoryWithOnlyExcludedFilesMoves` and `#emptyDirectoryIsDeleted*`.
