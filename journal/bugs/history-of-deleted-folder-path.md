# history FOLDER/path found no deleted file inside a working copy

**Found by.** An independent tester (a model), on real processes.

**Symptom.** In the root of folder `a`, `history a/site/plan.dwg` looked for `a/a/site/plan.dwg`.

**Cause.** If neither reading existed, the current directory won.

**Fix.** It wins only if it has an entry with the first name.

**Cost.** For a deleted subdirectory that has a folder's name, write `./NAME`.

**Test.** `regressions/files/history_of_deleted_folder_path.py`.
