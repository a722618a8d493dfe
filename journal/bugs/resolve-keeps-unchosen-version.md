# A resolve kept another version than its file

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A device had not downloaded a conflict. Its user wrote a merged file at that path, which was still open or was ignored, and ran `resolve PATH --keep PATH`.
The command succeeded, but kept one of the colleagues' versions, and removed the other everywhere.

**Cause.** Without a row, `--keep` names the file that a version would have. `Commands.resolveUnsyncedConflict` asked only the index whether the device has such a file, and that has no row for an ignored or uncaptured one. 045537e3 has this too. It breaks CP7.

**Fix.** The command is refused if the disk has an entry at that name, in any Unicode spelling. The first fix had only a `stat`, and a second tester showed that it missed a decomposed name.

**Cost.** One `stat`, and a listing of each ancestor on the disk. Not measured.

**Test.** `ExcludedConflictScenarioTest#refusesToKeepALocalFile*`; `resolve_keeps_other_bytes_than_its_file.py`, also with `decomposed`.
