# A directory that was renamed after a crash in an install was published as new

**Found by.** The simulator (seed 40536 of f5b19bb).

**Symptom.** A colleague's concurrent edit stayed at the old name, unflagged.

**Cause.** With whole-second birth times only its children identify a directory. Their rows were missing, because the interrupted install was
still being recovered.

**Fix.** Such a directory is examined when its running steps have ended, like one without an inode number. It costs nothing otherwise.

**Test.** `PendingRenameScenarioTest.directoryIsIdentifiedByChildrenWhoseInstallIsBeingRecovered`.
