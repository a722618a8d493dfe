# A backup that was older than the retention published its queued saves again

**Found by** an independent tester (a model), on real processes.

**How it showed.** A backup had queued saves. They were published, then replaced or deleted, and collected. After the restore, the deleted file
returned on every device, and the replaced save was a conflict.

**Cause.** The rebuild withheld unmatched files only if `.flette/shown-v1` was incomplete. A complete log shows that a file was unpublished
at the time of the backup, but not what happened later. Only a disk image had a rule for that.

**Fix.** After a restore, `FileMatcher` withholds an unmatched file if it and the log are older than the history, its recorded base is not live,
and the device's latest dot may be newer than the file.

**Test.** `CollectedQueueScenarioTest#backup*` and `old_backup_publishes_queued_saves_again.py`.

**Cost.** The time of the latest dot is only an upper bound, so such a backup's save that was never published can be withheld too.

**Still open.** A restore that drops the modification times, or one of the working copy alone into a home without an index, shows no sign of the backup's age.
