# A conflict made a recreated directory replace the files of a rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A colleague renamed `Current` to `Archive`, while a user deleted it and created it again with the same file names. If any file in it was in conflict, the new files replaced all those in `Archive`. 0b4be7ca does that even without a conflict.

**Cause.** Since 03a02acd, one conflict made the whole directory a saved bundle, because the delete of a main file is a choice of the other versions.

**Fix.** That holds only for a file whose conflict copy is still there, so only such a file stays a save. A conflict that was deleted whole is no choice, and survives at the new name.

On a loaded machine the script still failed in 1 of 4 runs. That has [other causes](read-overtakes-recreated-directory.md).

**What remains.** If the user wrote the conflict copy again too, the new main file follows the rename, and replaces the version that it has overwritten. The same holds for a file with another extension
that is renamed over a main file. A delete and a new node would not keep that version either, by reading `PathProjector`: the delete of one version of a conflict wins against a rename (`mv D/a c | rm D/a y` in `tree-outcomes.txt`).
Deleting and creating both versions would, but it revives the one that a colleague has rejected.

**Cost.** None, by the code.

**Test.** `BundleSaveScenarioTest#conflictLets*`; `conflict_makes_recreated_directory_a_save.py`.
