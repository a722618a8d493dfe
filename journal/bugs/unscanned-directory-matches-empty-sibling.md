# An unscanned directory was taken for an empty one

**Found by.** Simulator seed 41427 on 3abef747 (P6).

**Symptom.** On a disk without inode numbers, a user renamed `d` just after a restore. The device published its rename to an unrelated empty directory, where the files of `d` appeared.

**Cause.** During a rebuild, a directory has its row before its children have theirs. So it matched any old, empty sibling.

**Fix.** During a rebuild, `RenameCandidates` offers no directory without indexed children as such a source.

**Test.** `ReplacedDirectoryScenarioTest#unscannedDirectoryIsNotRenamedToAnEmptySiblingWithoutInodes`.
