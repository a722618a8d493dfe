# A lost index undid the delete or rename of an edited file

Found by an independent tester (a model). The old name came back with its old bytes.

**Cause.** A delete that follows a spooled save has no row, and so had no record in `shown-v1`. A moved file was recognized only by its old content.

**Fix.** The log follows the spool's deletes. The record of a move is checked against its version instead of the file, which is then an edit.

**Test.** `LostChangesScenarioTest.changeOfAFileWithAQueuedSaveIsRecovered` and `lost_index_undoes_changes_of_edited_files.py`.
