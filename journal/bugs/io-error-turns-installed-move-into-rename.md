# An I/O error turned an installed move into the device's own rename

**Found by.** Simulator seed 91708 on bd514d7e (I10).

**Symptom.** A device applied a colleague's move, and then published it as its user's rename. That KEEP brought the file back after a concurrent delete.

**Cause.** After a failed attempt, `MoveExecutor` examined the target. It took any error of that `stat` for "not moved".

**Fix.** After an error other than denied access, the source decides. If that fails too, the batch is retried.

**Test.** `InterruptedMoveScenarioTest#ioErrorsAfterAnInstalledMovePublishNoRename`.
