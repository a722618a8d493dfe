# A repeated undo of a mass delete duplicates the files of a renamed directory

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a mass delete and a rename of its directory, the first undo restored the files under the new name. The same command, on that
or another device, then exited with 0 and wrote all of them again under the former name.

**Cause.** `FolderHistory.followDeletedRoot` follows the rename only while the notice exists, and the first undo ends it. The second command is
a plain restore, which does not recognize the restored files outside its path.

**Fix.** Fixed: [mass-undo-reverts-other-deletes](mass-undo-reverts-other-deletes.md) has the change, its cost and its test.

**Tests.** `regressions/files/repeated_mass_undo_duplicates_files.py`.
