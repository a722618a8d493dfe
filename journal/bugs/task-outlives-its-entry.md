# A task waited forever at a path that had nothing left

**Found by.** Simulator seeds 44266 and 43777 on 5f8cc25e (P5).

**Symptom.** In the first, one download stayed in the status, and `wait --until synced` never ended. In the second, a withheld file stayed listed under the old name of its directory, and was not listed under the new one.

**Cause.** These waits have no timeout, and two changes of the index woke no task.

- The install of a queued save waits for its seal. A checkpoint or an import moved that save to another path. Their merges rely on a sweep, which visits only existing entries.
- A withheld file waits for its user. A directory's rename moved its row, and woke only the tasks with a local change.

**Fix.** Each sweep ends by waking the tasks that wait for a seal. A rename wakes the stalled tasks of both trees, and gives a moved withheld file a task.

**Test.** `CollectedVersionScenarioTest#checkpointThatMovesAQueuedSaveEndsItsInstall`, `#withheldFileIsReportedOnlyAtItsNewPath`.
