# An undo omitted moved files whose first name was used again

**Found by.** An independent tester (a model), on real processes.

**Cause.** The new file has the same home path, and its context repeats the effect of the undone delete.

**Fix.** [The rule for offline changes](offline-change-hides-restored-version.md) also applies to the undone deletes, unless the later record
belongs to the same file or has the deleted path. A repeated undo therefore revives no restored file that was deleted again.

**Test.** `MassDeleteScenarioTest.undoRestoresAMovedFileWhoseFirstPathIsUsedAgain`; `undo_omits_files_with_reused_first_name.py`.
