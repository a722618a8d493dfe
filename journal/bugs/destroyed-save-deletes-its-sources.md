# A restore turned a queued rename over a file into the delete of both files

**Found by.** Simulator seed 300233, on 89b9b3d7's device code.

**Cause.** `mv draft final` and an edit of `final` queue the SAVE of a new node and the REMOVEs of both old ones. A restore of the working copy destroyed the saved bytes, so the
SAVE was withdrawn. The REMOVEs were still published, and removed the restored files from every device. Only the history kept them.

**Fix.** If neither a later operation nor a local file succeeds such a save, its whole action is withdrawn, with the delete of its old name.

**Test.** `IgnoredOverwriteScenarioTest#overwrittenFileStaysIfARestoreDestroysTheQueuedSave`.
