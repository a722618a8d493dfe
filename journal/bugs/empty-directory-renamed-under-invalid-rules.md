# Excluded files stayed behind after a rename under invalid ignore rules

**Found by.** Code review by a model, with [the fix of such renames](rename-with-invalid-rules.md).

**Symptom.** A directory whose files were all outside the selection was renamed while `.fletteignore` was invalid. Its files stayed at the old name.

**Cause.** Only the deletes of local files waited for their new names. The directory had none, so its delete was published before the correction.

**Fix.** The delete of a directory waits for each new directory that may be its new name, while the rules are invalid.

**Cost.** `flette status` lists that delete as blocked until the correction.

The first fix compared inode numbers, and only online. It now asks the function that proposes the rename, and no capture depends on the servers.

**Test.** `InvalidRuleRenameScenarioTest#directoryWithOnlyExcludedFilesMoves` and `#emptyDirectoryIsDeleted*`.
