# The retention check stopped a daemon whose folder had not started

**Found by:** the simulator (seed 127).

**Symptom:** The daemon failed with "subscribe has not been called".

**Cause:** The [check](last-copy-after-retention.md) started its timer in a constructor. If the folder's start then failed, the
timer asked an unsubscribed log for a barrier.

**Fix:** It starts with the engine's other work. So does the poll of retained files.

**Cost:** None.

**Test:** `LastCopyScenarioTest.folderWhoseStartIsRepeatedChecksNoRetentionBeforeIt`.
