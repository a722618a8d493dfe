# Absent files did not follow some renames in the mount

**Found by.** An independent tester (a model), with `mount_rename_below_ignore_rule_drops_files.py` and `absent_files_miss_directory_rename.py empty_target`.

**Symptom.** After `mv Draft Archive` with the rule `Archive/*`, no working copy had the files. After a rename over an empty directory, they stayed at the old name.

**Cause.** The mount asked only whether the target directory itself is synced.

**Fix.** The daemon checks the new path of every absent entry, the write access and the validity of the rules. Unless all can follow to an unused name, the mount
downloads them first, and checks again. If it cannot, the rename fails.

**Cost.** A rename reads the subtree from the index first, and one over a directory downloads its files.

**Tests.** `AbsentEntriesScenarioTest#absentFilesFollow*`; both scripts; `mount_model.py`.
