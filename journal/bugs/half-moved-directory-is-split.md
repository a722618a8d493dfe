# The rename of a half-moved directory with many subdirectories split it

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `mv Draft Issued` during the install of a colleague's `mv Draft Final` left the files under both names for good.

**Cause.** A leftover of a merged rename is no source of another one, unless it has a file of its own. That search ended after 32
entries, and those were all subdirectories, which the install had created at the new name already. The report's guess, `RowMover`, was never reached.

**Fix.** The search continues until it finds such a file.

**Cost.** It reads a leftover tree that has only directories to its end, on the event loop. Not measured.

**Tests.** `DirectoryIdentityScenarioTest.renameOfAHalfMovedDirectory*` and `rename_during_install_splits_directory.py`.
