# The main file beside an edited copy was replaced during the copy's upload

**Found by:** an independent tester (a model).

**Symptom:** One user saved 20 MiB into a conflict copy, which keeps the main file, while a colleague kept the other version. Only the
colleague's choice remained, unflagged.

**Cause:** The main file stayed for a changed copy only against that copy's own version, and the colleague's choice has a new dot.

**Fix:** It also stays against any version with the copy's content. A second tester showed that this missed a colleague who also edits, so on a device
with write access it stays whenever the edited copy's version is dead, unless the colleague has made the same choice.

**Cost:** That version appears only once the copy is uploaded.

**Test:** `CopyChangeScenarioTest.slowUploadOfAnEditedCopyStillConflictsWithTheOppositeChoice`; `slowUploadOfAnEditedCopyConflictsWithTheOppositeChoiceAndAnEdit`; the scripts
`large_edited_copy_loses_choice` and `large_edited_copy_against_edit`.
