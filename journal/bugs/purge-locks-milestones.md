# Nobody could read the milestones of a retired and purged folder

**Found by.** An independent tester (a model), on real processes: `regressions/load/purge_locks_milestones_of_retired_folder.py`.

**Symptom.** After `retire-folder` and `purge-folder`, the servers kept a milestone's shares, but no command could restore it, and every
command that could have changed that refused.

**Cause.** A retirement without `is_archived` suspends the reading of milestones, and a purge makes the retirement permanent.

**Fix.** `Membership.hasReadableMilestones` ends that suspension with the purge, also for folders that earlier releases have purged.
Backups copy such milestones. `unshare` now works on a retired folder, so that the administrator decides who may read them.

**Attempts.** Refusing the purge was rejected: it would not have opened the folders that are purged already.

**Cost.** Devices that still have a grant of a purged folder can read its milestones. `BackupRun.is_purged` is a new optional field; without
it, `backup verify` would demand a complete run that can never happen.

**Tests.** `ArchiveCommandTest.milestoneOfARetiredFolderIsReadableAfterThePurge`.
