# An undo leaves only damaged content, and names no file

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A colleague changed the extension of a damaged file while the device overwrote it again. The undo removed the device's last version,
restored nothing and listed no kept file. 045537e3 restores the original.

**Cause.** The rename is a delete and a new file. `UndoVersionGraph` counts the original as superseded by that delete, and `DeviceUndo.undoEdit` then
removes the file without a report.

**Fix.** Fixed: [undo-guesses-what-a-version-replaced](undo-guesses-what-a-version-replaced.md) has the change, its cost and its test.

**Tests.** `regressions/files/undo_hides_damage_in_renamed_file.py`.
