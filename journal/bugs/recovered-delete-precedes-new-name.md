# After a lost index and a restart, a delete preceded its new name

**Found by.** The simulator (seed 5290 of 237013b).

**Symptom.** A file was renamed to a blocked name, the index was lost, and the daemon restarted after the rebuild. The old name was deleted
everywhere, while the new one was still blocked.

**Cause.** The rebuild pairs the delete with the new file by content, and kept that only in memory.

**Fix.** The pair is found again from the rows: a recovered delete waits for a file with its content and without a base.

**Cost.** None that is known.

**Test.** `QueuedRenameScenarioTest.deleteWaitsForTheNewNameAfterALostIndexAndARestart`.
