# The pin of a revived directory does not follow its rename

**Found by.** An independent tester (a model), with `pin_of_revived_directory_misses_rename.py`. 77487081 passes.

**Symptom.** An offline save keeps a directory that `restore --remove-new` has removed. A user pins it, and a colleague renames it.
The pin stays at the former name, and later files are not downloaded.

**Cause.** By reading: since c509edf5, `PinnedPaths.createPin` stores such a pin without nodes, so it has nothing to follow.

**Fix.** Open.

**Cost.** None, since the code is unchanged.

**Test.** That script, an expected failure.
