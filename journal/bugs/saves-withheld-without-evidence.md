# Saves were withheld without evidence, and waits succeeded

## Symptom

After an absence beyond the retention, `cp -a` of a device's home withheld its offline saves. So did the restore of an old backup for a
file that was added afterwards with an old modification time. Both waits exited with 0. Restored without modification times, the same backup
published saves that had long been replaced.

## Cause

The rebuild compared two times: the file's modification time, and the time of the first checkpoint with the device's latest dot. Neither
says whether the save was published. A copy can keep or lose the first, and the second can be later although the backup had that dot.

## Fix

A save is withheld only on three facts, none of them a file's time:

- The backup's journal has that content queued at that path.
- A checkpoint has a dot of this device that the backup's knowledge lacks, so the queue went on after the backup.
- The save's base is no longer live.

Both waits fail and name the withheld files, which the index lists in a table of their own.

A whole copy also keeps its queue. `ForgottenOperations` removes each operation whose record the log or a checkpoint has, as for a disk image,
so offline renames, deletes and overwritten saves survive a move to a new disk.

## Limits

A save that the daemon had not seen when the backup was taken is in no journal. If it was published and collected since, it is published
again, which replaces nothing. A join without a journal still withholds unmatched files that are older than the history, and its waits fail.

Tests: `CollectedQueueScenarioTest`, `DiskImageScenarioTest`, `CollectedVersionScenarioTest`.
