# A resolution during a rename or a queued change published wrong records

**Found by:** the simulator (seeds 50023, 26084 and 28210).

**Symptom:** A discarded version moved to a directory's new name; a spooled touch became a version; a delete replaced nothing.

**Cause:** The command enlarged the base of a directory's row while a file had taken its name. A spooled save of the shown content
counted as the resolution.

**Fix:** The command refuses while the path is being renamed, or has changed between file and directory. A spooled save of the
kept content is skipped, since the working copy's file follows it.

**Rejected:** Refusing whenever the path has a spooled save would forbid merging a conflict offline.

**Cost:** None.

**Test:** `ResolutionScenarioTest.resolutionIsRefusedWhileAFileReplacesARenamedDirectory` and
`spooledTouchBeforeAResolutionIsNoVersion`.
