# The cache evicted a file whose holders were unreachable

**Found by.** An independent tester (a model), with `eviction_during_outage_removes_unreadable_file.py`.

**Symptom.** A laptop that reached 3 of 14 servers evicted a file, and could not fetch it again.

**Cause.** Any 3 reachable servers counted as online.

**Fix.** The cache evicts only while at most 7 servers are unreachable, so that 3 holders of every version remain.

**Rejected.** Testing the version's recorded holders: repair and rebalancing move its shares.

**Cost.** The cache grows beyond its size while more servers are unreachable.

**Tests.** `PinScenarioTest#cacheKeepsFilesWhile*`; the script.
