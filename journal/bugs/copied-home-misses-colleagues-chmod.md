# A copied home never installs a colleague's `chmod`

**Found by.** An independent tester (a model), on real processes. 045537e3 installs the first two kinds, so they are a regression.

**Symptom.** A stopped laptop's home was copied, as to a new disk, and its user changed nothing. Meanwhile a colleague made 30 files executable and 30 read-only.
All kept mode 0644 on the laptop, although every wait succeeded. On 0b4be7ca and 045537e3, so did 30 files that became owner-only after their directory's rename; dfe455fb installs those.

**Cause.** `FileMatcher.createMatch` calls a match with the recorded dot proven, and makes an exception only for a missing owner-only bit.
A proven match skips the probe, and so `ProbeSteps.addMissingPermissions`, while its view already has the colleague's ATTRIBUTE record.

**Fix.** No match is proven if the file lacks any permission of its version.

**Second cause.** A permission that the colleague had removed stayed, because the probe only adds. A successor kept it as a local restriction.

**Second fix.** A path's record also has the permissions that came from its published version. If the file still has one that the version lacks, its row shows the version with it, and the installer removes it.
A umask, a claim and a queued `chmod` set no such flag. The index must first have every record of the previous one, or a restriction that is not merged yet would be lifted.

**Cost.** Derived from the code: three bits of a record's 58-bit check. A restricted file whose version is replaced by an unrestricted one waits for the search of the history.

**Open.** A permission still stays if the file had a queued operation, or its replaced version is collected. Seed 1068 of `RecoveryPropertyScenarioTest` has a queued `chmod`, and still fails.
Flagging a queued restriction too was rejected: it would be lifted if it was never published. `restrictionThatTheBackupHadQueued*` there is the expected failure.

**Tests.** `CopiedRootScenarioTest.colleaguesNewPermission*`, `colleaguesRemovalOf*` and `restoredFileStaysRestricted*`; `copied_home_misses_colleagues_chmod.py`.
