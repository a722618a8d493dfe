# One damaged bit in a backup's checkpoint blocked the restore

**Found by.** An independent tester (a model), on real processes: `regressions/load/damaged_checkpoint_blocks_backup_restore.py`.

**Symptom.** With a bit flipped in the newest base's header, `backup restore` wrote nothing, although the backup had every commit and all content. With one in a page, it omitted files.

**Cause.** Only a base whose chunks were not in the catalog was skipped. A chunk's damage shows only when it is read.

**Fix.** A restore first reads each selected base. It skips one whose header is unreadable, or whose page is if earlier bases and the log have its changes.

**Cost.** The pages of such a base are read once more.

**Test.** `OffsiteBackupScenarioTest#damagedBaseCostsNothingThatTheCopiedLogHas`.
