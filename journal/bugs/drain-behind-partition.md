# Cut-off substitutes reported a drain as complete

Found by two independent testers (models), with a partition and with a firewall in one direction.

**How it showed.** Ten servers were `drained` at once while the others held 0 bytes. After the removal the files were gone, and
`grid verify` and `wait` succeeded.

**Cause.** A server reported a peer as replaced once it had read the logs of its *reachable* peers. Without any, that was at once.

**Fix.** `drained` needs [confirmed shares](drain-with-full-servers.md). For `min_share_count`, a server reports the unreachable peers
whose logs it must read again, and counts as `repairing` if one of them is running.

**Cost.** The bound is lower than the truth while two running servers cannot connect.

**Test.** `DrainTest.substitutesThatAreCutOffConfirmNothing` and `substituteThatReachesNoHolderLowersTheShareCount`.
