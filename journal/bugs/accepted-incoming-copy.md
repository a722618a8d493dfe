# A save after accepting an incoming copy conflicted with it

**Found by:** an independent tester (a model).

**Symptom:** The user moved the incoming copy over the open document, reloaded it and saved. That save conflicted with the
colleague's version.

**Cause:** The move published equal bytes as a concurrent version. An open document got no operation, not even the one that only
adds an equal version to its base.

**Fix:** That operation changes no file, and now ignores the hold.

**Cost:** None.

**Test:** `ResolutionScenarioTest.saveAfterAcceptingTheIncomingCopyOfAnOpenDocumentIsNoConflict`, `accepted_incoming_copy.py`.
