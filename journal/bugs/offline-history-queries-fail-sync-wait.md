# After 256 offline history queries, a sync wait failed

**Found by.** An independent tester (a model), by reading the code.

**Cause.** A query gave up its wait for a sync after 2 s, but left the barrier waiting.

**Fix.** It cancels the wait.

**Test.** `HistoryFaultScenarioTest.offlineQueriesLeaveNoBarriersThatFailASyncWait`.
