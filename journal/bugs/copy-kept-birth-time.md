# A restore that kept birth times was taken for the original

Read from Robocopy's documentation; not run on Windows.

**Cause.** Two checks knew a copy only by its later birth time: that of the root marker, and that of the index's file, which decides whether a queue may be replayed.

**Fix.** Both also compare the inode. The marker's counts only if the identity file has kept its own, which rules out a remount, and not on FAT, where a rename can change it.
A tool that overwrites both files in place still leaves neither sign; the marker's name and the change count remain.

**Tests.** Two in `RootEvidenceTest`.
