# Without inode numbers, a moved empty directory is taken for a new sibling

**Found by.** The simulator, in seed 62256 of d659c3eb.

**Symptom.** On a disk without inode numbers and exact birth times, a user moves an empty directory and creates another while the daemon is stopped. A colleague's new file ends in the wrong one.

**Cause.** Nothing on such a disk identifies an empty directory, so the daemon guesses the new name.

**Fix.** Open. Without that guess, no rename of an empty directory would be a move there.

**Test.** `ReplacedDirectoryScenarioTest#emptyDirectoryIsNotTaken*`, an expected failure.
