# A laptop from a cut-off site hung every other sync wait

Found by an independent tester (a model).

**How it showed.** A laptop saved at a cut-off site and moved to the majority. The other devices then had blocked downloads, and their
waits timed out until the site returned.

**Cause.** The laptop replaced the commits, which no reachable server had, by a checkpoint. That copies no content.

**Fix and cost.** As for [removed servers](save-on-removed-servers.md): the content is uploaded again before the checkpoint.

**Test.** `RemovedServerScenarioTest.saveThatOnlyTheBranchHoldsIsUploadedAgain`.
