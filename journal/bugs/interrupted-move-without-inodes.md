# A new file was taken for an edit of a file that had moved away

**Found by:** the simulator (seed 5598 of `237013b3`).

**Symptom:** A device without inode numbers crashed right after it had applied a colleague's rename, and its user created a file at
the old name. That file became an edit of the renamed one, whose version returned as a conflict copy.

**Cause:** Without inode numbers, only a vacant source counted as evidence of the move.

**Fix:** So does a target with the file's size and modification time, if the source lacks them.

**Cost:** None.

**Test:** `RedundantVersionScenarioTest.interruptedMoveWithoutInodesIsRecognizedBesideANewFileAtItsSource`.
