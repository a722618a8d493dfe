# A postponed rename was never examined

**Found by.** The simulator, in seed 3108508 of 0b4be7ca.

**Symptom.** Under invalid ignore rules, on a disk without inode numbers, a directory was moved into a new one. After the correction its files were published as new files and deletes,
so a colleague's edit stayed at the old path.

**Cause.** Postponed renames were proposed once, when the rules became valid. The new parent was examined first, which suspended its children, and their proposals were dropped.

**Fix.** A change keeps its postponed proposal until its path is not suspended.

**Not fixed by it.** Seed 3103481: a file is moved into the successor of a renamed directory under invalid rules. The successor has no row yet when the proposal is repeated.

**Cost.** None measured. No format change.

**Test.** `InvalidRuleRenameScenarioTest.editFollowsAMoveIntoANewParentWithoutInodeNumbers`. The seed passes with the fix on its own commit.
