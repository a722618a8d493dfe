# status said 0 queued for an unshared folder after a restart

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A laptop with an unsaved file lost its access, and restarted. `status` and `admin devices` then showed no queued
work.

**Cause.** A folder without a key is not opened, and reported constants.

**Fix.** Its counts are read from its index at the start. Changes that only a scan finds are not included.

**Attempts.** Finding the index by the membership failed, because folder names are encrypted. The settings now keep each ID.
The first fix used the counters of the index, which omit queued deletes; another tester found that, and the rows are now read.

**Cost.** One pass over the index of a folder that cannot start.

**Test.** `StatusAccuracyScenarioTest.countsAQueuedChangeOfAnUnsharedFolderAfterARestart`.
