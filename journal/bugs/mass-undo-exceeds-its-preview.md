# "Undo delete" restored files that its dialog did not list

**Found by** an independent tester (a model): `mass_undo_exceeds_its_preview.py`.

**Symptom.** After a mass delete, its directory is renamed, and a new one with the old name gets some of the same file names. The dialog omits those files,
so they cannot be unticked. "Restore 130 files" then restores 150. The notice counts them as returned, too.

**Promise.** `docs/daily-use.md`: the user confirms the list. HI19.

**Cause.** `MassDeletes.visitMissingFiles` takes a file for returned if any entry is live at its path of the delete. The restore follows the directory's node.

**In 045537e3.** Its dialog has the same list, but its undo restores nothing after the rename.

**Fix.** A deleted file is looked up below the nearest directory that predates its delete, wherever that is now.

**Second repair.** A tester (a model) showed the same after a rename of the new directory too. The lookup follows a directory that was created after the delete, since a restore
creates one. A file that it finds there now counts as returned only if its modification time precedes the delete, as a restored file's does. A copy with an old time still passes for one.

**Cost.** A file that is restored, edited, and renamed with its restored directory counts as missing. One lookup per missing ancestor of each deleted file. Files that a user copies to the old name of a renamed directory do not end the notice. Derived from the code.

**Test.** `MassUndoScopeScenarioTest#previewListsAFile*`, the script, and `mass_undo_exceeds_preview_after_second_rename.py`, which also shows [an open bug](reused-home-path-revives-deleted-file.md) now and then.
