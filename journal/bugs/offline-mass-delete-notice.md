# A mass delete that was queued for long raised no notice

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The files vanished from other devices with no notice.

**Cause.** A notice, its rows and its undo all expired by the offline time of the deletes.

**Fix.** All three count from the arrival, if this device still had the files. The undo ignores the time while no base covers the
deletes.

**Attempts.** An index that is being rebuilt seemed to identify a replay of old deletes. A new device with an empty directory ends
its rebuild at once, so the test is whether the files are on its disk.

**Cost.** None measured.

**Test.** `StatusAccuracyScenarioTest#undoesAMassDeleteThatWasQueuedForLongerThanTheRetention`.
