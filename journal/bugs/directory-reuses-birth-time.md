# A new directory had the inode and birth time of a deleted one

**Found by.** The simulator, seed 32115 (U41).

**Symptom.** A directory was deleted within the clock tick of its install, and another created. That counted as a rename, so a colleague's new file moved into it.

**Cause.** A directory's identity is its inode number and its birth time, which has the resolution of the kernel's tick.

**Fix.** A staged directory is installed 11 ms after its creation at the earliest. Reading the inode's generation would cost an open per directory and scan, and works only on Linux.

**Cost.** Up to 11 ms per level of a new tree. A file system with a longer tick still has the [undecidable](../undecidable-cases.md#renames) pair.

**Test.** `ReplacedDirectoryScenarioTest#directoryThatIsDeletedAtItsArrival*`.
