# A sync wait omits what only written-off servers hold

Known since [barriers without a site](../site-loss.md) were designed.

**How it showed.** A cut-off site of 10 servers acknowledges a save. After `repair_after`, `wait --until synced` succeeds on the other side
without that save, and said nothing about it.

**Cause.** A site that was destroyed before the save and one that acknowledged it leave the majority the same evidence: silence. The first needs
a wait that ends, and the second one that does not.

**Fix.** `wait` and `status` warn while the last barrier has omitted 10 or more unreachable servers. The wait still succeeds. The save arrives when the site or its writer returns.

**Test.** `RemovedServerScenarioTest.syncWaitWarnsThatItOmitsWrittenOffServers`; `syncWaitIncludesWhatWrittenOffServersHold` is an expected failure.
