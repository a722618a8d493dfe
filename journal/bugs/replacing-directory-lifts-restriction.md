# A replacing directory lifted the restriction of excluded files

**Found by.** A review of the undecidable cases (a model), in a scenario.

**Symptom.** A device that excluded `D/Scans` renamed the owner-only `D`, and created a readable `D` with the same file names. `D/Scans` became readable on other devices.

**Cause.** That is the save of a bundle, so `D` keeps its node. The new directory's mode was captured as a `chmod`, which also applied to files that it never had.

**Fix.** The scan records that a readable directory has replaced an owner-only one. If a descendant is not installed, the capture publishes nothing, and the installer
restricts the new directory. A later `chmod` lifts the restriction as usual.

That record was at first in memory, and a restart before the capture lost it. It is now stored with the inode. FAT has no inode numbers, but no modes either, so it publishes no `chmod`.

**Test.** `RefutedCaseScenarioTest#excludedFileStaysRestricted*`.
