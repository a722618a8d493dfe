# A backup's restore reports a gap between two archives of a closed folder

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a second `archive-folder` without a reopening, `backup restore --at` refused a time between the two, and claimed missing changes.
045537e3 restores it.

**Cause.** `BackupMilestones.findGap` takes any later archive for evidence of a reopening.

**Fix.** Fixed: [backup-restores-superseded-archive](backup-restores-superseded-archive.md) has the change, its cost and its test.

**Tests.** `regressions/files/backup_restore_invents_gap_between_archives.py`.
