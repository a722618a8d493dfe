# The restore of a version reports success although another file has the name

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a rename and a new file under the former name, `restore PATH --version` of the renamed file's version exited with 0 and
"1 unchanged". The path kept its other content. 045537e3 skips the path and exits with 1.

**Cause.** `FolderHistory.restoreVersion` counts a moved file as unchanged without checking what has its former path.

**Fix.** Fixed: [page-shows-stale-or-partial-lists](page-shows-stale-or-partial-lists.md) has the change, its cost and its test.

**Tests.** `regressions/files/version_restore_ignores_reused_name.py`.
