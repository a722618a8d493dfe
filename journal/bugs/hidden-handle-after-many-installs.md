# A save through a hidden handle was lost after 1,024 later installs

**Found by.** Code review by a model.

**Symptom.** A replaced file was still open in a program that the daemon could not see. After 1,024 other installs its next save went nowhere,
although the disk was nearly empty.

**Cause.** All [retained files](../open-files.md) were in memory and in every poll, so their number had a low limit.

**Fix.** That limit now applies only to memory. The other files keep their index rows; each poll reads one page of them, and a wait reads all.
A save restarts its file's retention. Sizes count in whole blocks.

**Open.** A file is still dropped beyond a tenth of the free space, or 250,000 files. Some bound must exist: a device cannot tell a replaced file with an idle
hidden handle from one without. The first must stay, and keeping all of the second kind fills the disk, which loses other saves.
Truncating the file would give its program wrong reads. Linux reports the last close of an unlinked inode only when its data is gone.

**Cost.** On macOS and network drives the retained files use their space budget more often. A start and a wait examine each of them, and a lost index hashes them.
Without a wait, a save to one of 250,000 files can take 41 minutes to be found. If the file was renamed meanwhile, the save can appear at the old name.

**Test.** `RetainedFileLimitScenarioTest`, whose case with low disk space is an expected failure, and `RetentionBudgetTest`.
