# An undo differed from its dry run and its preview

**Found by** an independent tester (a model): `undo_misses_directory_renamed_meanwhile.py`, `undo_dry_run_misses_name_in_use.py`, `undo_renames_open_document.py`, and the page in Chromium.

**Symptom.** The page's confirmation also undid what the device had done since the dialog opened. A directory that was renamed during the undo kept its damaged files.
The dry run promised renames to names in use, and writes to open documents. The undo renamed an open document. The page offered no button for an undo that only resolves conflicts.

**Cause.** The confirmation sent only the device and the time. Paths were fixed before the first write. The dry run skipped the checks of the target and of open files,
and a rename never had the latter.

**Fix.** The daemon keeps the dots and a digest of each dry run. `POST undo` with `preview` plans only those records, repeats the dry run, and refuses if its digest differs.
Each attempt at a write checks that the node is still at the planned path. `Restorations` asks `OpenDocuments` before a rename and in a dry run.
A new file with the content of a deleted one, as after `mv a.dwg a.bak`, is removed only once that content has returned, unless its path is needed first.

`RestoreModelTest` found two more causes. A move from `D` to `E` counted as following a later rename of `D` to `E`; that is now decided by the parent's node.
And a rename was skipped because of a new directory that a later rename emptied; it now waits. An exchange gets no temporary name unless all its renames can run.

**Regression,** found by a second model with `undo_skips_truncated_files.py`. All empty files counted as one content, so one that could not return blocked every truncated file.

**The dry run had its own algorithm for renames,** in present paths. It did not know that a rename gives a file the name of a directory that must return too
(`#dryRunKnowsTheTargetsOfItsRenames`). Now it runs the undo's own steps on `PlannedTree`, which overlays the index with the renames, removals and new directories so far.
`RestoreModelTest` requires equal counts of every outcome, where it had compared only whether anything was skipped.

That test also found that a deleted file was listed as `kept`, and not restored, if a directory had its name (`#restoresAFileThatWasInConflictWithADirectory`). It now returns as a copy.
And the dry run still renamed a file that its own resolution had ended (`#dryRunKnowsThatAResolution*`), and left its conflict copies behind (`#dryRunKnowsThatConflictCopies*`).
A restored file took the name of a directory that had to return too; it now becomes a copy (`#restoresAFileBeside*`).

**Rejected on paper.** Refusing whenever the device has made any further change: a device that is still writing could never be undone from the page.

**Cost.** A confirmed undo reads the log again and makes one more dry run; not measured.

**Tests.** `UndoPredecessorScenarioTest`: `#confirmedPreviewLeavesLaterChanges`, `#outdatedPreviewChangesNothing`, `#skipsAnOpenDocument`, `#renamedFileStaysIfItsFormerPathIsNotSynced`; `page.test.js`.
