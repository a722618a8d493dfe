# A backup's restore reports a gap between two archives of a closed folder

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a second `archive-folder` without a reopening, `backup restore --at` refused a time between the two, and claimed missing changes.
045537e3 restores it.

**Cause.** `BackupMilestones.findGap` takes any later archive for evidence of a reopening.

**Fix.** Open.

**Tests.** `regressions/files/backup_restore_invents_gap_between_archives.py`.
