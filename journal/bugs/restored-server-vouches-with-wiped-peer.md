# A restored server vouches for its log after it has read only wiped peers

**Found by:** an independent tester (a model).

**Symptom.** All 10 servers stop. One is restored from an older copy, two get an empty `data/`, and these three start first. They log that they have caught up.
`wait --until synced` succeeds and `backup run` exits with 0, both without an acknowledged file. If the first server keeps its home, both fail.

**Promise.** A server that is restored to any age catches up before it vouches for anything. A sync wait and a backup run fail if they may lack a version.

**Cause.** In `RecoveryRule.isCaughtUp`, the wiped servers finish because the restored one is intact. The restored one then finishes because they are no longer recovering,
although all their evidence is its own. All 10 holders have lost the commit or are down, which exceeds the fault budget that the code's comment names; the manual states
no such condition. Three restored servers cannot be told from three restarted ones, but wiped ones know that they are wiped. 045537e3 has this too.

**Fix.** Open, and not attempted. A server could refuse the evidence of a peer that it has seen wiped in this run. But it may first read that peer after the peer's recovery, so the peer would have to report whose logs it has read.

**Tests.** `regressions/load/restored_server_vouches_with_wiped_peer.py`

**Cost.** None, since the code is unchanged.
