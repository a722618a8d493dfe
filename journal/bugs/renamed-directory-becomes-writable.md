# A colleague's rename made a read-only directory writable

**Found.** By an independent tester (a model): 0550 became 0750.

**Cause.** The successor of a directory got all of the owner's permissions, so that the daemon could fill it. The report suspected `applyPermissions`, which was not involved.

**Fix.** On Linux the daemon adds the write permission for one operation anyway, so the successor keeps the mode. That now also covers the moved directory itself,
whose `..` a rename rewrites. macOS got the same step later; it has run only on Linux.

**Test.** `LinuxAccessTest.successorOfADirectoryKeepsTheGroupModeAndAcls`, `MacFileSystemOnLinuxTest.successorOfAReadOnlyDirectory*`, and the script `renamed_directory_becomes_writable`.
