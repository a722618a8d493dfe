# An interrupted replace blocked the file that took its directory's name

**Found by:** the simulator (seed 58648 of `7664586d`).

**Symptom:** A device without an atomic exchange crashed inside an install. Its user replaced the directory by a file, which was never published.

**Cause:** The recovery tried forever to move the old file back, and the new file waited for that child.

**Fix:** A parent that is no directory counts like a missing one.

**Cost:** None.

**Test:** `InterruptedReplaceScenarioTest`.
