# A wait succeeded for a commit of a lost outbox

Found by the simulator: seed 2731084 on 9c1c8a67.

**How it showed.** A device had sent a commit to 9 of its 10 servers. The sync of its journal failed, it lost its index, and a power loss then
took the journal's last transaction. After the rebuild, `wait --until acknowledged` succeeded without a tenth confirmation.

**Cause.** Only the outbox knew which commits were unacknowledged. A rebuild matched the file to its own record in the log, and any one server's
announcement sufficed for that. A restored disk image did the same: it drops the queued operations that the log has. In a scenario, the wait succeeded with the commit on one server.

**Fix.** An own segment that comes from the log, outside a join, adds its dots to a stored set. A wait asks the servers for those commits, until
10 have each or a checkpoint covers it. `status` says so meanwhile.

**Options.** Putting those commits into the outbox again would substitute for a holder that is down. But it would copy up to a third of a large import from the laptop,
and write to holders that rebalancing has relieved. The holders have prepared the content and copy the commit by themselves, so asking seemed enough. [It was not](forgotten-commits-block-wait.md), and the servers compute a substitute's share.

**Cost.** After such a loss or restore, a wait lasts until 10 servers have confirmed the device's recent commits.

**Regression.** At first only a wait asked. An independent tester (a model) showed that one stopped server then held a wait days after a rebuild that had reached all servers.
The device now also asks in the background (`#waitLongAfterARebuild*`).

**Wrong guess.** The log line "rebuilding the index after a restore" in that trace was another device's.

A rebuild that discards the merged state empties the set, because the servers may have lost such a commit since.

**Tests.** `LostCommitScenarioTest#waitAfterALostOutboxNeedsTenServers` and `#waitNeedsNoLostCommit*`. With the fix, the seed passes on its commit; `WireMonitor` counts the answers of that lookup.
