# A milestone with lost pages stops the collection (open)

Found by a model that read the manual; reproduced in a scenario.

**How it shows.** The milestone's pages have fewer than 3 intact shares, and a server rebuilds its index or imports the milestone. That server frees nothing more in the folder.
Every server has a share of each page, so this needs more than the 7 losses that are promised.

**Cause.** Only the reference pages say which ranges the milestone keeps. Until a server has read them, an unreferenced range may be one.

**Options, by reading; none was built.**

| Option | Why not |
|---|---|
| Give up once every server answers that it lacks the pages | The entry pages may be intact, or a server may return from a backup. The milestone could then be read, but its content would be gone. |
| Collect the ranges that arrived after the milestone | Repair and a milestone's own substitution also store its ranges later, and a range has no origin. |

`grid verify` names the milestone, and its release resumes the collection.

**Tests.** `MilestoneScenarioTest#lostPagesStopNoCollection`, an expected failure, and `#lostPagesAreReportedAndTheirReleaseResumesTheCollection`.
