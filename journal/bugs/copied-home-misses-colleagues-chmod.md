# A copied home never installs a colleague's `chmod`

**Found by.** An independent tester (a model), on real processes. 045537e3 installs the first two kinds, so they are a regression.

**Symptom.** A stopped laptop's home was copied, as to a new disk, and its user changed nothing. Meanwhile a colleague made 30 files executable and 30 read-only.
All kept mode 0644 on the laptop, although every wait succeeded. On 0b4be7ca and 045537e3, so did 30 files that became owner-only after their directory's rename; dfe455fb installs those.

**Cause.** `FileMatcher.createMatch` calls a match with the recorded dot proven, and makes an exception only for a missing owner-only bit.
A proven match skips the probe, and so `ProbeSteps.addMissingPermissions`, while its view already has the colleague's ATTRIBUTE record.

**Fix.** No match is proven if the file lacks any permission of its version.

**Open.** A permission that the colleague has removed stays, because the probe only adds. Removing it needs the row to keep the recorded permissions, and must tell them from a claim's protection. Not attempted.

**Cost.** Not measured.

**Tests.** `CopiedRootScenarioTest.colleaguesNewPermission*`, and the expected failure `colleaguesRemovalOf*`; `copied_home_misses_colleagues_chmod.py`.
