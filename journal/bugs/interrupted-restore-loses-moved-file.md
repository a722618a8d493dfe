# An interrupted restore or undo left a moved file only in the history

**Found by** a model, by reading. A power loss at each step of the command then showed it.

**Symptom.** After `--remove-new` of exchanged names, both had the same content. A file that had moved into a directory of its own former name was gone.
An undo of an exchange that changed the extensions left neither file. Repeating the command brought them back.

**Cause.** Such a file must give up its path before its former one can be written. Only the command's memory knew that the second half was due.

**Fix.** `TemporaryCopies` first writes the file under the name of a conflict copy, and removes that once the former path is written. This replaces the write after a failure.
A repeated `--remove-new` removes a remaining copy as a new path. An undo derives the copy's name from the deleted version, so its repetition finds it.

**Failed attempts,** for the undo:
- A copy in the file's directory. The undo renames and removes directories, and a repetition no longer knows the path.
- A copy of the deleted version. It counts as a colleague's restore of that version, so the repetition omitted the file.

**Regression,** found by `RestoreModelTest`. The first copies had the name under which a version is restored beside a directory. That write was then "unchanged", and
the copy was removed (`RestorePlanScenarioTest#movedFileSurvivesADirectory*`).

**Regression,** found by an independent tester (a model) with `undo_skips_file_with_ignored_root.py`. A rule that ignores the root's files prevented the copy, and so the undo. It then takes
the first synced name on the way from the root to the deleted file, also in a new directory (`#revertsARenameOverAFileIfTheRootIsIgnored`, `#revertsARecreatedDirectory*`).
A first repair went on without a copy if it found no path, which brought the bug back. Now a restore and an undo both skip such a file (`#skipsAnExchangeWhoseCopies*`).
A repetition needs no copy of a file that has returned meanwhile, so only a cycle of names stays skipped (`#repeatedUndoNeedsNoCopy*`).
The same tester's `undo_reports_its_copies_as_mass_delete.py` showed that removing 100 copies raised a notice. `SegmentDeletes` now omits them (`#temporaryCopiesAreNoMassDelete`).
And with `restore_copies_private_file_to_open_directory.py`, a restore's copy left an owner-only directory with its own mode. It is now owner-only (`RestorePlanScenarioTest#copyOfAFile*`).

**Cost.** One file of each cycle, and in an undo each file that was deleted and created again with its content, is published once more, without an upload, and other devices may download it. The command waits for that acknowledgement. A new directory that holds a copy stays, and is listed as `kept`. Derived from the code, not measured.

**Test.** `InterruptedRestoreScenarioTest`. `-Dinterrupted.stepInterval=1` tries every step.
