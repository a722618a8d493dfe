# A replaced version returned as a conflict

**Found by:** an independent tester (a model).

**Symptom:** Three offline devices renamed, deleted and edited one file. When they returned in the order deleter, renamer, editor,
the edit conflicted with its predecessor.

**Cause:** The renamer published the predecessor again. An edit replaces such a version only if it has merged it, and edits did
not wait for the catch-up.

**Fix:** An edit that was saved during an absence waits for the logs of the reachable servers.

**Cost:** Up to 10 s for such an edit behind a backlog. If both devices seal before either has merged the other's record, the
renamer [deletes its version](substitute-against-concurrent-edit.md).

**Test:** `MissingRenameScenarioTest.editReplacesAVersionThatARenameHasRepublished`, `replaced_version_returns_as_conflict.py`.
