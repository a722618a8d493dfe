# A queued rename conflicted with the file that it had overwritten

**Found by.** Simulator seed 55678 on f4ffd958 (P2).

**Symptom.** A device renamed `a` over `b`, and then learned that it had lost write access. After the next grant, `b` was a conflict of both contents.

**Cause.** A lapse withdraws the queued deletes. That included the REMOVE of the overwritten node, but not the SAVE of its successor.

**Fix.** A REMOVE stays if its unit saves a file at the same path.

**Test.** `AccessLapseScenarioTest#queuedRenameStillReplacesItsTarget`.
