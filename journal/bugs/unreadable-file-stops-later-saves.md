# A bad sector in a replaced file stopped all later saves at its path

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A synced file had an unreadable block. After a colleague's edit or delete of it was installed, no save at that path was published, also after a
restart. `status` showed nothing queued or blocked, only a download that never ended.

**Cause.** `SwapExecutor.examineDisplaced` hashes the old file after the swap. Its `IOException` makes the outcome `UNKNOWN`, and `SwapSteps.recordResults`
repeats that forever, without a log line or a blockage. The path stays in `SWAPPING`, so its changes are not captured.

**Fix.** If the read fails, the file's inode, size and time identify it, as they did before the swap. A file that differs in these, or whose row was racy,
may be a save, so its swap is still retried without a blockage. That needs a bad sector in a save that races with the install.

**Cost.** None.

**Tests.** `BadSectorScenarioTest`, `unreadable_file_stops_later_saves.py`.
