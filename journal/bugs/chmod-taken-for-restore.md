# A chmod waited 30 s

**Found by** an independent tester (a model).

**Cause.** `RestoreDetector` took a file with its known bytes and other metadata for one that a restore had rewritten. With an old modification time it waited 2 s.
Each further read counted as another such write, until the change was 30 s old.

**Fix.** Other permissions on the same inode, size and modification time are no sign of a restore. A rewrite with the same bytes and an old time can still wait that long.

**Test.** `RenameIdentityScenarioTest#chmodBesideARenameIsNotTakenForARestore`.
