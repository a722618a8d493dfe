# A conflict makes a recreated directory replace the files of a rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A colleague renames `Current` to `Archive`, while a user deletes it and creates it again with the same file names. If any file in it is in conflict, the new files replace all those in `Archive`. 0b4be7ca does that even without a conflict.

**Cause.** From reading the code: `RecreatedDirectories.getLossTest` of 03a02acd and 68d851f5 treats the whole directory as a saved bundle if one of its files is in conflict.

**Fix.** Open.

**Test.** `conflict_makes_recreated_directory_a_save.py`.
