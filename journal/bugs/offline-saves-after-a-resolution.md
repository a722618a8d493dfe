# Offline saves after a resolution or a rename were not spooled

**Found.** By an independent tester (a model). After `resolve`, an operation on a conflict copy, or a rename that is no move, the
history had only the last of three offline saves.

**Cause.** `PublishRules` spooled nothing while the row was unpublished, was a copy or had a rename partner. Offline none of those
states ends, so the exemption of one operation covered every later save.

**Fix.** The decision depends on the bytes, not on the row: any file is spooled unless it is a published version or the unchanged
file of another path. The spool also comes before the waits for a directory's children, for valid ignore rules and for an index
rebuild.

**Test.** `QueuedSaveScenarioTest.savesAfter*`, `savesOfAFileThatReplacesADirectoryAreKept`,
`savesUnderInvalidIgnoreRulesAreKept`, `savesDuringAnOfflineRebuildAreKept`; the regression cases `offline_save_after_resolve` and
`offline_saves_not_spooled`.
