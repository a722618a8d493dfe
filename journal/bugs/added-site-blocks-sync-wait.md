# Adding 10 servers stopped sync waits while one was down

Found by an independent tester (a model).

**How it showed.** The 9 running new servers stayed `recovering` until `repair_after`.

**Cause.** Recovery needs N-9 peers that have recovered before, and a new server looks like a wiped one.

**Fix.** Each server remembers which peers it has seen recovered. A peer that none of at least 3 has seen so has lost nothing, and counts.

**Cost.** One flag per peer.

**Test.** `ServerFaultScenarioTest.syncWaitCompletesAfterTenServersAreAddedAndOneIsDown`.
