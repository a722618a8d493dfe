# A version that a resolution had rejected returned after a rename

**Found by:** the simulator (seed 5837).

**Symptom:** Two files from different paths were in conflict. One user resolved it offline, and another renamed the file. The
rejected version was published again.

**Cause:** The history recognized a resolution by an edit and a delete with the same written path. After the merged rename, the
edit had the new path and the delete the old.

**Fix:** The delete names the save that was kept, as that of a [conflict copy](deleted-copy-returns-after-rename.md) does.

**Rejected:** A test with two concurrent creations at one path passed without the fix, because one record replaces both.

**Cost:** A field in such a delete.

**Test:** `MissingRenameScenarioTest.offlineResolutionOfFilesFromTwoPathsOutlastsARename`.
