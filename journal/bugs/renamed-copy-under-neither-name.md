# A renamed conflict copy was under neither name

**Found by:** the simulator (seed 33608 of `e8c020f3`).

**Symptom:** A user renamed a conflict copy. When the segment with the new name failed, other devices lost the copy until its retry.

**Cause:** The main file replaces the copy's version, in a segment of its own, which did not depend on the first.

**Fix:** It waits for the new name, as a save over a renamed file does.

**Cost:** Up to 30 s for a save of that main file while the new name cannot be published.

**Test:** `CopyChangeScenarioTest.renamedCopyKeepsANameIfItsFirstSegmentFails`.
