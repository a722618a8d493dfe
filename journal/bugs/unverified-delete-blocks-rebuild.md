# A delete that waited for the rebuild kept the rebuild from ending

**Found by.** The simulator (seed 87091 of `aa83a09b`). A regression from [adopting the spool](spool-after-lost-index.md).

**Symptom.** A path with adopted saves became a directory and then a file. The device never finished comparing its files.

**Cause.** The file polled for its path's spooled delete as `SETTLING`, which the rebuild awaits. The delete awaited the rebuild.

**Fix.** It polls as `HISTORY_SEARCH` while the spooled entry is unverified.

**Test.** `LostQueueScenarioTest.changeThatWaitsForAnUnverifiedDeleteDoesNotBlockTheRebuild`.
