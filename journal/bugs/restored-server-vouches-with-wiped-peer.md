# A restored server vouches for its log after it has read only wiped peers

**Found by:** an independent tester (a model).

**Symptom.** All 10 servers stop. One is restored from an older copy, two get an empty `data/`, and these three start first. They log that they have caught up.
`wait --until synced` succeeds and `backup run` exits with 0, both without an acknowledged file. If the first server keeps its home, both fail.

**Promise.** A server that is restored to any age catches up before it vouches for anything. A sync wait and a backup run fail if they may lack a version.

**Cause.** In `RecoveryRule.isCaughtUp`, the wiped servers finish because the restored one is intact. The restored one then finishes because they are no longer recovering,
although all their evidence is its own. All 10 holders have lost the commit or are down, which exceeds the fault budget that the code's comment names; the manual states
no such condition. Three restored servers cannot be told from three restarted ones, but wiped ones know that they are wiped. 045537e3 has this too.

A second path had the same result: a restored server took 7 wiped peers for a new grid, although it had commits itself.

**Fix.** The rule for recovering peers counted N-9 intact *peers*. For an intact server that gives each commit 2 intact holders, but for a wiped one only 1. It now counts intact *disks*,
the server's own included, and needs N-8 and at least 3. A grid is new only if the server itself had no commit or had never recovered.

**Option.** The restored server could refuse a peer that it has seen wiped. The wiped servers would still vouch, and 3 of them complete a barrier.

**Wrong guess.** The first test wiped the servers within 1 s of the grid's start, and still failed with the fix. Their peers had not yet seen them recovered, so they counted as newly added.
`RecoveryTest#wipedServerAnswersNoBarrierBeforeItHasAQuorumOfIntactPeers` has that timing too.

**What remains.** If only N-8 intact servers run (3 of 10), and every holder among them is restored, they look like restarted ones, and vouch. That takes at least 2 restored servers while all other
holders are down or wiped. Requiring N-7 would leave only the case of 3, but would stop sync waits after every restart with 8 servers down.

**Tests.** `RecoveryTest#rolledBackAndWipedServersWaitForAHolder`, `RecoveryRuleTest`; `regressions/load/restored_server_vouches_with_wiped_peer.py`.
What remains has the expected failure `RecoveryTest#severalRolledBackServersWaitForAHolder`, on simulated servers.

**Cost.** From the code: if 9 servers are down or wiped (8 in a grid of 10), and fewer than N-9 have kept running, sync waits and backups fail until one more returns or the others are written off.
