# An undo guessed what a version had replaced

**Found by** an independent tester (a model): `undo_deletes_work_of_colleague.py`, `undo_restores_undone_version.py`, `undo_drops_earlier_conflict_version.py`,
`undo_drops_file_renamed_into_conflict.py`, `undo_of_resolution_revives_base.py` and `undo_of_edit_revives_deleted_file.py`. The manual named the file that two devices deleted.

**Symptom.** With exit code 0, an undo removed colleagues' edits of imported files, resolved an older conflict against one colleague, renamed a colleague's file,
wrote damaged content back, or revived a version that a colleague had replaced or deleted.

**Cause.** Three guesses. The planner ordered the device's records by the first time of their replica, although its two lanes interleave. It took a higher edit count
for proof of succession. And it read only the undone device's predecessors, so it never saw a colleague's replacement of the same version.

**Fix.** `UndoVersionGraph` follows the `predecessors` of all devices' records, in no particular order. A former version returns unless a colleague's record replaces it,
or a save derived from it. Renames are ordered by the size of their segment's context. A conflict is resolved only if every former version is superseded, and a path is
renamed only if all its nodes came from the same source. Otherwise the path is skipped.

The same mistake for renames: a colleague's concurrent rename that had lost now decides the position, and a file that only the undone rename kept from a delete is listed.

**Regression,** found by a second model with `undo_hides_damage_in_renamed_file.py`. A colleague's change of the extension is a delete, so the undo removed the device's
concurrent edit and named no file, although the new name had the damage. Such a file is now listed.

**Rejected on paper.**
- Counting every delete by a colleague. One that lost to a concurrent rename would make the undo remove a live file. So a KEEP that the delete did not replace cancels it.
- Asking the context whether the delete was concurrent with the undone save. An offline save has the context of its publication.
- Removing every undone version without a former one. If a colleague had deleted their own version in its favour, nothing would be left. A chosen version now stays.

**Cost.** The pass over all devices' records now also runs for an undo of only creations; not measured. No format change.

**Tests.** `UndoPredecessorScenarioTest`: `#restoresWhatWouldBeShownWithoutTheDevice`, `#skipsWhatWouldChangeTheFileOfAColleague`, `#followsVersionsAcrossLanes`,
`#concurrentRename*`, `#listsWhatOnly*`; `UndoModelTest`.
