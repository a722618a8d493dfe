# A home from before the upgrade published its queue again

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A backup of a ccf68664 home had queued saves, which were later published, and replaced or deleted. Its restore brought the deleted files back.

**Cause.** `shown-v1` has no knowledge, so no record of the log counted as forgotten.

**Fix.** If the index is of the same moment as the root, its knowledge is the previous one.

**Cost.** None known.

**Tests.** `home_backup_before_upgrade_repeats_queue.py`.
