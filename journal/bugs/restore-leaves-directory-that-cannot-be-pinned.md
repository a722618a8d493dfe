# A directory that an offline save keeps through a restore cannot be pinned

**Found by.** An independent tester (a model), with `restore_leaves_directory_that_cannot_be_pinned.py`. 77487081 pins it.

**Symptom.** `restore --remove-new` reverts the rename of `Drawings` to `Mistake`, and an offline save keeps `Mistake`. `pin Mistake` then exits with 1, and pins `Drawings`.

**Cause.** By reading: the restored directory names `Mistake` as its source, and `PinnedPaths.listShownPaths` prefers that successor to the pinned node, which only its child keeps alive.

**Fix.** Such a directory is [pinned by its path alone](restore-takes-pin-of-remaining-directory.md) (`RestoredSourceScenarioTest#directoryThatAnOfflineSave*`).

**Cost.** That pin [does not follow a rename](pin-of-revived-directory-misses-rename.md) of the directory.

**Tests.** The script, and that scenario.
