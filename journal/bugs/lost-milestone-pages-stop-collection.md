# A milestone with lost pages stopped the collection

Found by a model that read the manual; reproduced in a scenario.

**How it showed.** The milestone's pages have fewer than 3 intact shares, and a server rebuilds its index or imports the milestone. That server freed nothing more in the folder.
Every server has a share of each page, so this needs more than the 7 losses that are promised.

**Cause.** Only the reference pages say which ranges the milestone keeps. Until a server has read them, an unreferenced range may be one.

**Fix.** A milestone is signed only after 10 servers have confirmed its ranges, so it depends on no share that a device uploads afterwards. While a saved milestone is unpinned, such an upload's extent records
a digest of the unpinned milestones. The collector frees only extents with the present digest. Shares that a server computes from its peers get no digest, except checkpoint pages and deletes, which no milestone lists.

| Rejected option | Why |
|---|---|
| Give up once every server answers that it lacks the pages | A server may return from a backup. The milestone could then be read, but its content would be gone. |
| Collect all ranges that arrived after the milestone | Repair and substitution also store its ranges later. |

**Cost.** From the code: until the pages return or the milestone is released, a server keeps what it had at its rebuild and what it repairs later, since either may be the last copy. Another rebuild, or a second
such milestone, voids the digests. One pass over the kept packs runs per hour. Such a server also counts as still releasing in a rebalancing, as it did before.

**Tests.** `MilestoneScenarioTest#lostPages*`, and `#contentOfLostPagesSurvives*`, in which the pages return after a collection.
