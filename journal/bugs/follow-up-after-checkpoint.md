# A device that returned through a checkpoint moved colleagues' files

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A file that had survived the delete of a second `Draft` moved to `Final`, the new name of the first.

**Cause.** A device forgets a vacated path when it sees the delete of a later directory there. A checkpoint has neither that
directory nor its delete.

**Fix.** Each vacated path records which entries are known to have been in its directory. A checkpoint reduces that to the
device's own, and a move that is first learned from a checkpoint or predates the index has none. A delete that overtakes its
creation also ends the vacancy.

**Cost.** If every device that read the rename from the log is gone, a concurrent file stays under the old name. The index row has
two more fields.

**Test.** `FollowUpScenarioTest.checkpointCausesNoFollowUp` and `returning_device_moves_file.py`.
