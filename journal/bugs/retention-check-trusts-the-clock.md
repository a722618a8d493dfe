# The retention check trusted the device's clock and the present retention

**Found.** By reading the code. Scenarios then removed the last copy of a collected file on a device whose clock was set back, and on
one that was absent while the retention was lowered and raised again.

**Cause.** `RetentionTracker` compared two readings of the device's clock with the retention at those two times.

**Fix.** Servers collect nothing before they have truncated the log. So before a checkpoint is merged, the device lists the base checkpoints;
if its knowledge lacks part of one, or the listing fails, every file that the merge replaces is kept. A clock that steps back has the same
effect, and a running device remembers the lowest retention that it has seen.

**Cost.** One listing per checkpoint merge, which can delay it by up to 3 s. In these cases files are kept although the history may have them.

**Limit.** A version whose replacement the device had merged before its absence, such as an open document's, still depends on the clock and the present retention.

**Test.** `LastCopyScenarioTest.collectedVersionIsKeptAlthoughTheClockWasSetBack`, `versionThatATemporaryRetentionCollectedDuringAnAbsenceIsKept`,
`openDocumentIsKeptAfterAChangeOfTheClockOrTheRetention`.
