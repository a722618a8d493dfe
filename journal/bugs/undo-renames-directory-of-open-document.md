# An undo moves an open document with its directory

**Found by.** An independent tester (a model), with `undo_renames_directory_of_open_document.py`. 045537e3 has it too.

**Symptom.** An undo renames a directory in which a document is open, and exits with 0. The application's save then fails, and its lock file stays under the other name.

**Cause.** `Restorations.renamePath` calls `requireClosed`, which checks only a regular file, and nothing below a directory.

**Fix.** `MovedTreeCheck` checks each file below the directory, which is skipped if one is open.

**Cost.** One check per file of a renamed directory; not measured.

**Test.** `UndoPredecessorScenarioTest#skipsADirectoryWithAnOpenOrIgnoredFile`.
