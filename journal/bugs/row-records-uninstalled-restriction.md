# A row recorded a restriction that its file did not have

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A paused device saved the main file of a conflict, made the copy owner-only, and saved the main file again. It became owner-only on every device but this one.
A rename of the main file, or a delete of the copy, had the same effect as the second save.

**Cause.** An action stores its resulting view in the rows of the path. That view had the copy's restriction, so the main row equalled the projection, and the installer had no work.

**Fix.** Such a row applies the link and the records, but its version keeps the installed owner-only flag. Keeping the old link too was rejected:
after a delete of the copy, the next save would have published the old mode count.

**Test.** `MissedRestrictionScenarioTest#restrictionOfACopyIsInstalled*`.
