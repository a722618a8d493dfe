# A directory that was renamed after a restore revived old versions

**Found by.** An independent tester (a model), twice, on real processes.

**Symptom.** A backup was restored, and a directory renamed before the daemon started. Every device got both names, and under the new one the
versions that had been replaced or deleted since the backup. A rename while the index was missing had the same effect.

**Cause.** A rebuild matches files by path, so all under the new name were new.

**Fix.** After the search of the history, `UnrecordedRenames` compares the unmatched files of each unknown directory with the records of each
missing one. If at least half of the files of both agree, and no other pair competes, it moves the missing directory there. The files then match as usual.

**Attempts.** The first left empty directories at the old name, because `ReusedDirectories` took those that the rebuild had downloaded for the
user's. `CreatedDirectories` tells them apart. Holding back the downloads was rejected: a partial restore would wait for hours.

**Limits.** Both names stay, as before, for a single file, for a directory with queued changes or whose old name is in use, beside an unreadable path or
over 32 missing directories, and after a restart during the rebuild.

**Cost.** The old name may be downloaded and removed again. A copy of a directory whose original a partial restore lacks counts as its rename.

**Test.** `UnrecordedRenameScenarioTest` and `regressions/files/rename_after_restored_backup.py`.
