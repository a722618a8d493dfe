# A restore lifted the queued restriction of a directory on its own device

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `chmod 700 Payroll` and a save in it were queued. After a restore of an earlier backup, the directory was 0700 elsewhere and 0755 here.

**Cause.** Offline, the queued save implied the directory, which was matched without a version. The probe added only a version's permissions, and the later install saw no change.

**Fix.** The probe uses the permissions of the view if there is no version.

**Cost.** None known.

**Tests.** `CopiedRootScenarioTest.restoredDirectoryGetsItsQueuedRestriction`; `restore_lifts_queued_restriction.py`.
