# A restore skips a deleted file because of a file outside its path

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A file was moved out of a directory and deleted, and an unrelated file later got its last name. A restore of the directory skipped
the file with "another file has this name now", although its former path was free. 045537e3 restores it.

**Cause.** `MovedFiles.mapRestorePaths` takes any file at the deleted file's last path for the result of an earlier restore.

**Fix.** Fixed: [mass-undo-reverts-other-deletes](mass-undo-reverts-other-deletes.md) has the change, its cost and its test.

**Tests.** `regressions/files/restore_skips_file_deleted_elsewhere.py`.
