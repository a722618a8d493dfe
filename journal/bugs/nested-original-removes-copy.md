# An original that is moved into its copy removes the copy's files

Found by: an independent tester (a model).

**Symptom.** A user moves `Project` out of the folder, copies it back, and later moves the original to `Project/Original`. `Project/plan.dwg` is removed on every device.

**Cause.** From reading: `DirectoryInodes` keeps the original's inode as the previous one of `Project`. `RenameDetector.tryStartDetour` finds it
below that path, and moves the rows of the present `Project` there.

**Fix.** Fixed: [exchanged-directory-loses-identity](exchanged-directory-loses-identity.md) has the change, its cost and its test.

**Tests.** `regressions/files/nested_original_removes_copy.py`
