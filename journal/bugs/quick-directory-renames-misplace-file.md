# Quick directory renames misplace a file

Found by: an independent tester (a model).

**Symptom.** After `mv Current Issued; mv Next Current`, and within 1 s `mv Issued/Draft Old; mv Current Issued/Draft`, the file
`Issued/plan.dwg` moves to `Issued/Draft` on every device. There is no fault and no concurrent change.

**Cause.** From reading: the inode of `Next` is recorded for `Current`, and moves to `Issued` with the rows if `Current` is vacant
again by then. `RenameDetector.tryStartDetour` finds that inode at `Issued/Draft`, and takes `Issued` for a directory that was nested below its own name.

**Fix.** Fixed: [exchanged-directory-loses-identity](exchanged-directory-loses-identity.md) has the change, its cost and its test.

**Tests.** `regressions/files/quick_directory_renames_misplace_file.py`
