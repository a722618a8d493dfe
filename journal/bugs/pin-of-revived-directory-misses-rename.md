# The pin of a revived directory does not follow its rename

**Found by.** An independent tester (a model), with `pin_of_revived_directory_misses_rename.py`. 77487081 passes.

**Symptom.** An offline save keeps a directory that `restore --remove-new` has removed. A user pins it, and a colleague renames it.
The pin stays at the former name, and later files are not downloaded.

**Cause.** By reading: since c509edf5, `PinnedPaths.createPin` stores such a pin without nodes, so it has nothing to follow.

**Fix.** Such a pin follows the deleted directory that was at its path, and still not its successor. The index has no place for that distinction, so the nodes are read from the path at the pin and at each start.

**Cost.** From the code: one lookup per such pin for each path that is checked. A stop between the merge of the rename and its install still leaves the pin behind.

**Test.** That script; `RestoredSourceScenarioTest#directoryThatAnOfflineSave*`.
