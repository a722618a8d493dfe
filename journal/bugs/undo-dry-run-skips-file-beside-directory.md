# An undo's dry run skips a file that the run restores beside a directory

**Found by.** `RestoreModelTest`, seed 8124.

**Symptom.** An undo must create a directory again to rename something back into it, and must restore a file with that directory's name.
The dry run lists the file as skipped. The run restores it as a conflict copy, and then removes its renamed successor.

**Cause.** `Restorations.getEntry` does not show a directory that only the dry run has created, so the file is planned under the plain name.

**Fix.** `DeviceUndo.writeVersions` also asks for such a directory.

**Test.** `UndoPredecessorScenarioTest#dryRunRestoresAFileBeside*`.

**Cost.** None.
