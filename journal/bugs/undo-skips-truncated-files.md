# An undo restored no truncated file

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A device truncated files and deleted an empty one, whose name a colleague then used. The undo skipped every truncated file, also when
repeated. 045537e3 restores them.

**Cause.** `UndoRenamedFiles` relates files by their hash, also empty ones, and `DeviceUndo.addOverwrite` now consults it. So each truncated file
counts as the renamed empty file.

**Fix.** Fixed: [undo-differs-from-its-plan](undo-differs-from-its-plan.md) has the change, its cost and its test.

**Tests.** `regressions/files/undo_skips_truncated_files.py`.
