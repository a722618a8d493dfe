# A restore with `--remove-new` loses the pin of a renamed directory

**Found by.** An independent tester (a model), with `remove_new_loses_pin_of_renamed_directory.py`. 045537e3 has it too.

**Symptom.** A pinned directory is renamed, and a restore gives it its former name. Its files leave the pinning device, and the pin stays at the name that no longer exists.

**Cause.** The pin follows the rename. The restore then creates the entries again and deletes the renamed ones, so `PinnedPaths` finds no successor. An undo renames them back.

**Fix.** The restored directory [names the renamed one as its source](remove-new-loses-local-access.md). A pin follows a directory's first source.

**Regression.** The pin also [left a directory that stayed](restore-takes-pin-of-remaining-directory.md).

**Failed attempt.** An owner-only node has no sources, so such a directory got a second node with them. The delete of an owner-only source clears those, before the pin may follow.

**Open.** The pin of an owner-only directory stays behind. A selection follows only moves. A file's pin follows a source only once its own node is gone, which an exchange does not cause.
All need the restore to rename nodes back. A directory's pin also stays behind after a second exchange and its restore. `Restorations.restoreMovedDirectory` then
takes the node from the first restore for its own. Making it require all moved nodes as sources did not move the pin, and was dropped.

**Cost.** The lookup of a pin also follows the sources of directories. Not measured.

**Test.** `RestoredSourceScenarioTest#pinFollows`, and the script. `#selectionFollows`, `#pinFollowsAn*` and `#pinFollowsASecond*` are expected to fail.
