# A replacement laptop published the queue of its predecessor's backup

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The backup of a lost laptop was restored on its replacement. Deleted files returned, and an old save conflicted with its successor.

**Cause.** The journal was replayed because its marker was newer. Only a device's own records show that a queued operation is published.

**Fix.** The index records its device's name, and the copy of another device's journal is not replayed. The rebuild matches its files with the history. A journal without a name is foreign if it describes another identity file than the index.

**Cost.** That device's unpublished renames and deletes are lost; its saves are kept. A journal of an earlier release, restored where there is no index, is still replayed. One optional metadata field.

**Tests.** `CopiedRootScenarioTest.backupOfAnotherDeviceRevertsNothing`; `new_laptop_replays_backup_queue.py`.
