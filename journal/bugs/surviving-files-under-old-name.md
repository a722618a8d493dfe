# Files that survived a delete briefly had the old name of their directory

**Found by.** The 2-minute promise checker, seed 1, on 6d0552c2. That run was not traced; the model reproduces its symptom.

**Cause.** A delete of the directory enables the guarded KEEPs of its files, which precede the directory's own KEEP. Until that arrived, any live SAVE of the
directory supplied the old name.

**Fix.** The rename begins with a guarded KEEP of the directory itself, which the same delete enables and the last record replaces. That is one more record per
rename. Sealing the last record first if the guard is dead was rejected, because it misses a delete that the renamer has not merged.

**Limit.** A reader that has a later segment of the rename, and not its first, can still show the old name until the gap closes.

**Test.** `DirectoryRenameRaceTest#survivingFilesNeverHaveTheOldName`.

**Regression.** That KEEP was an action of its own at first, and so was committed before the files' KEEPs, which pin their content. A renamer that lost power in between left an
empty directory (`RepublicationScenarioTest#moveSurvivesADeleteWithoutItsDevice`). It now belongs to the first slice of descendants.
