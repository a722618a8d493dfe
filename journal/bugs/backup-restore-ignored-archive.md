# A restore from the backup ignored the folder's archive

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Run a backup, edit a file, archive the folder, and run again. `backup restore` then wrote the file from before the edit and exited with 0, with only its usual warning about the backup's end.
A backup that was started after the archiving failed with "no complete run".

**Cause.** No device can read an archived folder's log, so later runs are partial, and the restore selected the last complete one. Only `--milestone archive` had the final tree.

**Fix.** The restore uses the newest archive up to the requested time if it follows every complete run. `verify` says that such an archive exists.

**Test.** `OffsiteBackupTest`. The failure without this fix was seen with the same commands by hand.
