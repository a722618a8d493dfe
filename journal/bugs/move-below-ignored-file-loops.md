# A move below an ignored file made the daemon spin

**Found by.** The simulator: seed 22217 of commit `c70ab3b4`.

**Symptom.** A colleague moved a file into a directory whose path was, on this device, an ignored file. Two tasks woke each other without end.

**Cause.** A file [follows its move](edit-follows-rename-to-ignored-path.md) to an ignored path, and waits for its parent. No install replaces an ignored file, so the parent's task ended at once.

**Fix.** The file does not follow such a move. It leaves this working copy, and stays on the grid.

**Test.** `IgnoredChildScenarioTest.moveBelowAnIgnoredFileEnds`.
