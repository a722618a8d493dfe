# One damaged bit in a checkpoint blocks the restore of a backup that has every file

Found by: an independent tester (a model).

**Symptom.** The grid is lost, and one bit of the backup's copy of the newest base checkpoint has flipped. The backup still has all commits and content.
If the bit is in the checkpoint's header, `backup restore` writes no file, also with `--allow-partial`. If it is in a page, the restore is refused,
and with `--allow-partial` it omits that page's files, prints "0 skipped" and exits with 0. Only times before the checkpoint can be restored, which is
a retention period before the run that copied it. If the volume's table is damaged instead, so that the whole volume is unreadable, every file is restored.
045537e3 has this too.

**Cause.** From reading: `BackupSearch.selectBases` takes a base if the catalog lists its chunks. A chunk that then fails to decrypt never puts the base in
`unreadableBases`, so the restore does not fall back to an earlier base and the log. `RetainedHistory.readBaseEntries` also stops at a base's first unreadable page.

**Fix.** Open.

**Tests.** `regressions/load/damaged_checkpoint_blocks_backup_restore.py`
