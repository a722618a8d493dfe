# A laptop from a cut-off site hung every other sync wait

Found by an independent tester (a model).

**How it showed.** A laptop saved at a cut-off site and moved to the majority. The other devices then had blocked downloads, and their
waits timed out until the site returned.

**Cause.** The laptop replaced the commits, which no reachable server had, by a checkpoint. That copies no content.

**Fix and cost.** At first the content was uploaded again, as for [removed servers](save-on-removed-servers.md). That
[revived replaced versions](republished-version-conflicts-with-successor.md), so the laptop now writes no checkpoint until the site returns or is removed.

**Test.** `RemovedServerScenarioTest.saveThatOnlyTheBranchHoldsIsUploadedAgain`.
