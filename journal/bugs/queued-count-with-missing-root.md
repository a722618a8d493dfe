# status said 0 queued while the root was missing

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A laptop with an offline save started without its disk, and the status suggested leaving the folder.

**Cause.** A folder that had not started reported the constant 0.

**Fix.** It counts the spooled saves, commits and unpublished rows of its index. Changes that only a scan finds are not included.

**Cost.** None measured.

**Test.** `StatusAccuracyScenarioTest#countsAQueuedSaveWhileTheRootIsMissing`.
