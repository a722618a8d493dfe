# `resolve --keep COPY` installed the bytes from before the copy's edit

**Found by:** an independent tester (a model).

**Symptom:** With 9 servers, a merge that was saved in the copy stayed there, and the main name got the copy's old bytes.

**Cause:** Only the main file was checked for changes.

**Fix:** The command compares the copy with its version, and refuses with the advice to move it over the main file.

**Cost:** None.

**Test:** `ResolutionScenarioTest.keepingAnEditedCopyIsRefused`, `resolve_keeps_stale_copy.py`.
