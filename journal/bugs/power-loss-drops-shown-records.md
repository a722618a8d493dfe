# A power loss that damaged the index also dropped 2 s of shown versions

**Found by** the simulator: I10, seeds 1686, 2137 and 10582 on f8beba9a. It also caused the stale record of seed 60291.

**How it showed.** A file that had arrived just before the loss returned after its version was collected. A rename that had just been
published was published again, and conflicted with a colleague's later edit.

**Cause.** `.flette/shown-v1` was synced 2 s after an append. A power loss is the likeliest cause of a damaged index, so that was the
usual age of the log, not the 50 ms of the append.

**Fix.** The sync follows 100 ms after the append. A window remains: only a sync before each install and commit would close it.

**Test.** `StaleRecoveryScenarioTest#*AfterAPowerLoss`.

**Cost.** Up to 10 syncs of the log per second while files change, instead of one in 2 s. No save waits for them.
