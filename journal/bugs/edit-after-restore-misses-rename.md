# An edit after a restore did not follow a colleague's rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a restored or copied home, an edit of `Draft/plan.dwg` conflicted with its predecessor in `Final`, and one of a renamed file became a new file, without a concurrent restriction.

**Cause.** `EditMatcher` looked for a moved base only outside restores.

**Fix.** It always does. The tests for a stale or truncated file apply as for a base that has not moved.

**Cost.** After a restore, an edited file's base is also looked up under its later names. Not measured.

**Tests.** `CopiedRootScenarioTest.editFollowsAColleaguesRename` and `editAfterARestoredHome*`; `edit_after_restore_misses_rename.py`.
