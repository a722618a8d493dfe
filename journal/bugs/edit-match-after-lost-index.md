# Matching edits after a lost index hid a conflict and widened a mode

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A stale save of a lockless document replaced a colleague's unread version, and a save of a 0600 file was published as
0644.

**Cause.** Two regressions. A newer file got the recorded version as its base, but the record says neither whether an application
had read that version nor which mode the file had.

**First fix.** Lockless types and newly owner-only files got no base, and so conflicted with their own predecessor.

**Fix.** The record has both facts. A lockless file gets no base if its version was unread, or its record is from an older release.

**Test.** `regressions/files/lost_index_hides_conflict_of_stale_save.py`,
`UnrecordedChangeScenarioTest.ownerOnlySaveAroundALostIndexStaysOwnerOnly` and `locklessSaveConflictsOnlyWithAnUnreadVersion`, and `LostQueueScenarioTest`.
