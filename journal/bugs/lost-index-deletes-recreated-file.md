# A lost index deleted a file that had returned

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Offline, `mv draft plan; mv plan draft`, and a lost index. `draft` was gone on every device. So was a file that was deleted and put back.

**Cause.** The file matched its former version, which the adopted spool's delete then removed.

**Fix.** `SpoolVerifier` publishes such a file again after that delete.

**Still open.** The overwritten `plan` returns. No cause is confirmed.

**Cost.** If a restored image also loses its index, such a file can return although it was deleted since.

**Test.** `LostQueueScenarioTest.fileThatReturnsAfterItsQueuedDeleteStays` and `fileThatIsRenamedOverAnotherAndBackStays`.
`fileThatARenameAndItsReversalOverwroteStaysDeleted` is an expected failure.
