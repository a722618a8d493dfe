# Missed revocations stalled a node on a slow link

**Found by.** An independent tester (a model), on real processes: `regressions/load/missed_revocations_stall_slow_link.py`.

**Symptom.** With 130 devices and 15 folders, a recovered administrator home reached no server at 2 Mbit/s, and a laptop at 256 kbit/s got no file for 240 s.

**Cause.** A revocation has about 170 KB of keys, which the node downloaded from all servers at once. A command gave up after 15 s in all.

**Fix.** `FetchQueue` lets one connection download at a time; the others then find the digests equal. A download without progress for 6 s lets
the next one start. The command's timeout starts again while statements arrive.

**Attempts.** A check every 2 s took the gaps of an 8 KB/s link for stalls, and started every download after all.

**Cost.** A server that fails in the middle of the exchange delays a statement by 6 s. A command still uploads its statement to every server at once.

**Tests.** `MissedStatementsScenarioTest`.
