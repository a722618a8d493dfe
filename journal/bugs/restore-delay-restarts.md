# A delete waited for a restore twice

**Found by.** The simulator: seed 15836 of commit `18365dca`.

**Symptom.** After an incomplete restore, a delete waits 30 s for the rest of it. A file with a spooled save began that wait only after the save was published, however long it had been absent.

**Cause.** The delay counted from the start of the local change, and each spooled save ends one.

**Fix.** It counts from the first scan that found the file absent.

**Test.** `StalledRestoreScenarioTest.spooledSaveDoesNotRestartTheDelayOfItsFilesDelete`.
