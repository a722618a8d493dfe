# Removing one server of a cut-off site hid the saves on the other nine

**Found by.** An independent tester (a model), on real processes: `removal_revives_versions_of_cut_off_site.py`, `removal_lets_sync_wait_miss_version.py`
and `removal_hides_unreachable_version.py` in `regressions/load`.

**Symptom.** After `remove-server --force` of one of 10 unreachable servers, sync waits succeeded without their saves, `grid status` and
`grid verify` reported 10 shares, and a laptop published versions again that the site had since replaced or deleted.

**Cause.** Five places compared the number of unreachable *members* with 10. A removed or replaced server can be the tenth holder.

**Fix.** Each server stores, per peer, how many removals it knew of when it last read that peer's log to its end, and reports the later ones
that had no drain. `UnreadRemovals.mayHideCommit` is now the only rule, for barriers, searches, status, verify and the end of an access.

**Attempts.** Rejected on paper: counting every removal in the membership would fail all waits with one server down after a hardware renewal.
The followers' availability filter, which `countBarrierServers` uses, misses a server that was already missing, and a number that is reused.

**Cost.** Sync waits fail until the last server of a destroyed site is removed. Two optional fields: `Response.unread_removal_counts` and
`PeerCursorRow.read_removal_count`. A removal makes each server read each peer's log once more, from its cursor.

**Tests.** `RemovedServerScenarioTest`, `RedundancyReportTest`.
