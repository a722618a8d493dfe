# Full servers counted as substitutes

Found by an independent tester (a model).

**How it showed.** With 8 of 18 servers full, 8 others were `drained` within a second and with nothing copied. After their removal
each version had 2 shares, and `grid status` said 10 of 10.

**Cause.** `GridStatus` inferred `drained` from the other servers' own reports: no pending repair, and the server listed as replaced. A
full server is no substitute, so it reports both at once. `min_share_count` also assumed that each listed holder is still a member.

**Fix.** `DrainCheck` lists what the draining server pins and asks the active servers for it: `CheckSegments` for commits, and
`CheckRanges` for the pages and content of each base and of the newest checkpoint. The bound subtracts the numbers of removed servers.

A check on the draining server itself was considered and dropped: a full one may be unable to store the newest base, and would then ask
for commits that the others have truncated. Ranges are counted one by one, because trimming releases the parts of a group separately.

**Cost.** During a drain `grid status` reads the draining servers' logs and the reference pages, up to the first unconfirmed entry. A
device that may not read every folder cannot show `drained`.

**Test.** `DrainTest.fullServersAreNoSubstitutes`, `fullServerDoesNotReplaceARemovedOneInTheShareCount` and
`removalOfDrainedServersUnderFaultsKeepsTenShares`.
