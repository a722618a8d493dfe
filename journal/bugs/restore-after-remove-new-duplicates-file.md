# A second restore wrote into the directory that `--remove-new` had removed

**Found by.** An independent tester (a model), on real processes.

**Cause.** A restored file counts as the same file because it has the same stored chunks. Its change was prepared twice, and any
attempt that reused chunks, even a successful one, made the next upload new ones.

**Fix.** Only a failed upload or segment disables the reuse.

**Wrong guess.** That the rename detector had paired the restored file with the removed one.

**Limit.** After such a failure the restored file still counts as another one. Comparing hashes would
[overwrite copies of a template](restore-overwrites-file-from-same-template.md).

**Test.** `RestoreIdentityScenarioTest.secondRestoreReplacesTheFileThatGotItsFormerDirectoryBack`; `restore_after_remove_new_duplicates_file.py`.
