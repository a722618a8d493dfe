# Offline renames of a large directory exhausted the heap at every start

**Found by.** An independent tester (a model), on 045537e3: `load/offline_renames_crash_every_start.py`.

**Symptom.** An offline laptop renamed a directory of 160,000 files four times. Its daemon ran out of memory, and did so again at each start.

**Cause.** A rename queues one KEEP per file. Each operation had about 1.7 kB in memory: its decoded row, and its keys and edges in the dependency graph.
Nothing limited their number. A start also decoded the whole table into one list, and projected all its nodes in one update.

**Fix.** Only the oldest 65,536 units of a device are scheduled. Later ones wait in `UnitBacklog`, with their rows in the index. A start reads pages and projects slices.
At 1.2 million operations, a folder that cannot write leaves the next rename of a directory in the working copy, and `status` says so.

A home of 045537e3 with a million operations needs 531 MB of heap, and publishes them in 4 minutes on 4 loaded cores. With the limit of scheduled units patched to 3, simulator seeds 1-600 pass.

| Option that was not built | Why not |
|---|---|
| Smaller objects alone | By estimate 760 bytes per delete, and a reconnect would still start a million uploads at once. |
| Merging the KEEPs of repeated renames | It bounds neither deletes nor the stored queues, and changes what a concurrent delete spares. |
| No object at all for a waiting operation | A seal must find the operations that name its dot, which needs a new table by node and by dot. |
| The limit also for a folder that can write | Its queue can wait for the first scan, which waits for the postponed rename. |

A wrong guess: the graph's edges looked like a matter of scheduling only. But the withdrawal of a destroyed save found the deletes of its sources by them, and would have
missed one in the backlog. `QueueEntry.waiters` has those now.

**Cost.** Behind more than 65,536 queued units, a save waits until all but that many are acknowledged. Below a postponed rename, only a file's newest save reaches the history. No format changes.

**Deletes.** At about 530 bytes each, 1.5 million offline deletes still filled the default heap (by estimate). At the limit, a delete or another change without new content now waits in its
task, and a full table leaves the rest to later scans. It also waits online while units are being published, since a reconnect would otherwise capture them faster than the queue shrinks.
Renames of single files and new directories are not limited, because other changes wait for them.

**Withdrawals.** A `discard` or a loss of write access loaded the rows of all its operations in one task and one transaction (by reading). It now takes 1,024 at a time, oldest first.
An interrupted one is repeated. The heap was not measured with a million.

**Tests.** `LongQueueScenarioTest`, `DiscardScenarioTest#largeDiscard*`; `load/million_operations_after_upgrade.py`.
