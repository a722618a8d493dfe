# A restore with `--remove-new` loses the pin of a renamed directory

**Found by.** An independent tester (a model), with `remove_new_loses_pin_of_renamed_directory.py`. 045537e3 has it too.

**Symptom.** A pinned directory is renamed, and a restore gives it its former name. Its files leave the pinning device, and the pin stays at the name that no longer exists.

**Cause.** The pin follows the rename. The restore then creates the entries again and deletes the renamed ones, so `PinnedPaths` finds no successor. An undo renames them back.

**Fix.** Open.
