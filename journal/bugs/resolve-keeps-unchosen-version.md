# A resolve kept another version than its file

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A device had not downloaded a conflict. Its user wrote a merged file at that path, which was still open or was ignored, and ran `resolve PATH --keep PATH`.
The command succeeded, but kept one of the colleagues' versions, and removed the other everywhere.

**Cause.** Without a row, `--keep` names the file that a version would have. Only the index was asked whether the device has such a file.

**Fix.** The command is refused if the disk has an entry at that name.

**Cost.** One `stat`.

**Test.** `ExcludedConflictScenarioTest#refusesToKeepALocalFile*`; `resolve_keeps_other_bytes_than_its_file.py`.

**Open.** An independent tester (a model) showed that the `stat` misses a local file whose name is in decomposed Unicode, because a path without a row has no disk name.
The command then still removes one colleague's version, and keeps the other: `resolve_keeps_other_bytes_than_its_file.py decomposed`.
