# Repair copied a wrong share while the other holders were slow

**Found by.** Code review by a model.

**Symptom.** One of 3 prompt holders had wrong bytes with valid checksums, and 7 others answered after 3.5 s. The rebuilt share was wrong too.

**Cause.** After 3 s, 3 sources sufficed.

**Fix.** A bulk rebuild waits for a fourth source until every reachable peer has answered or lost its connection.

**Cost.** With only 3 prompt holders, a paused peer delays the rebuild until its connection times out.

**Attempt.** The same rule for a small save's substitute failed `RequestTest.replicateUsesAnyThreePeersAndIgnoresAPausedOne`, so that keeps its 250 ms.

**Limit.** Such a share needs a server with faulty memory, or one that lies: checksums cover the network and the disk, and a volume of another server is
refused. Readers check the hash and try other shares, and repair overwrites no intact share. So a version stays readable while 3 right shares remain.
A scrub that replaces outvoted shares was rejected: without keys, 2 right shares and those computed from them and a wrong one outvote the third right share.

**Test.** `RepairTest.bulkRebuildWaitsForAFourthSourceThatIsSlow`.
