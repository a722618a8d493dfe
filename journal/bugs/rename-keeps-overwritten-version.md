# A rename keeps the version before an uncaptured save

**Found by.** The promise checker (U29).

**Symptom.** A save can be neither uploaded nor spooled, and its file is then renamed. If a colleague has deleted the previous version, that returns until the save arrives.

**Cause.** The rename's KEEP names the version of the row, and only that KEEP carries the new name.

**Failed attempt.** `RenameDetector.canMove` refused a source with such a save, so that the rename became a new file and a delete. The test passed. But by the rules of such a rename, a colleague's concurrent edit then stays at the old name
with no conflict, which lasts, while the return is temporary. It also covers neither a directory's rename nor the delete of a conflict copy.

**Fix.** Open. The KEEP would have to wait for the save's capture, and be merged into that SAVE.

**Test.** `UncapturedSaveScenarioTest`, an expected failure.

**Cost.** None, since the code is unchanged.
