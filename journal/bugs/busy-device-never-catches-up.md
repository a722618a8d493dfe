# A device that was behind spent its event loop on the backlog's side effects

**Found by.** The promise checker's long plan on `7450191b` with the change of `111b78cb`. After a power loss of all 20 devices, six stayed 5 to 15 minutes behind.

Each column is a 15 s profile of one device's event loop.

| Share of the loop | d001 | d014 | d015 | d013 | d019 |
|---|---:|---:|---:|---:|---:|
| `CausalDelivery.checkStall` | 64% | 65% | 13% | | |
| `Planner.planPath` | | | 22% | 32% | 56% |
| Merging segments | 22% | 14% | 29% | 20% | 8% |

| Cause | Fix | Test |
|---|---|---|
| Twice a second, the stall check computed the union of the missing contexts of all overdue segments, each with thousands of gaps. | It examines each segment once. | `CausalDeliveryTest#stallChecksReadEachLargeContextOnce` |
| The plan of a conflict listed all copies again for each copy, and each listing collected all dots for each copy. Every copy's task plans its owner. | One listing and one collection per plan. The plans are the same. | None for the time |
| The backlog is merged in deferred tasks. A busy loop gave them one turn after each other task, however long that was, so the gaps that made those tasks slow never closed. | Deferred tasks get half of the time by which they were overdue, up to 100 ms. | `EventLoopTest#deferredBacklogEndsDespiteAChainOfLongTasks` |

The three were not measured separately.
