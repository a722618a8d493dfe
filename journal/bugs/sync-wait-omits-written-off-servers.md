# A sync wait omits what only written-off servers hold

Known since [barriers without a site](../site-loss.md) were designed.

**How it showed.** A cut-off site of 10 servers acknowledges a save. After `repair_after`, `wait --until synced` succeeds on the other side
without that save, and said nothing about it.

**Cause.** A site that was destroyed before the save and one that acknowledged it leave the majority the same evidence: silence. The first needs
a wait that ends, and the second one that does not.

**First attempt.** `wait` and `status` warned, and the wait still succeeded. The case had been called undecidable, but a wait has a third answer.

**Fix.** The command installs what the reachable servers have, and then exits with 1 if 10 or more servers did not answer its barrier. That counts servers
that the device can reach too, which the warning did not. Joins, rebuilds and checkpoints still use the majority's barrier.

**Cost.** After the destruction of a site, sync waits fail until its servers are removed. A wait sends two concurrent barriers.

**Test.** `RemovedServerScenarioTest#syncWait*`.
