# The model test of the grid's reports

`RedundancyReportTest` runs random stops, site outages, wipes, drains, removals, additions and resizes, during repairs and moves. After each, it compares `grid status`,
`grid verify` and `drained` with the shares on the disks.

    mvn test -pl flette-server -am -Dtest='RedundancyReportTest#reportsAre*' -Dflette.firstSeed=920001 -Dflette.seeds=600

| Commit | Seeds | Failed |
|---|---|---|
| 045537e3 | 1 to 40 | 5: four of `verify`, one of `status` |
| Before both fixes | 900,001 to 900,200 | 1: [a status that preceded a repair](bugs/status-precedes-resumed-repair.md) |
| With that fix | 910,001 to 910,400 | 1: [`drained` with partial shares](bugs/drained-counts-partial-shares.md) |
| a2cae6d1, with both fixes | 920,001 to 920,600, not used for a fix | 0 |
| ca7eef39 | 930,001 to 930,200, not used for a fix | 0 |
| d8f77ea4 | 941,001 to 941,200, not used for a fix | 0 |

Seeds 1 to 3, which were all that CI ran, pass on 045537e3. It now also runs the seven that failed.
None of the 40 seeds shows 045537e3's fault of `drained` with sites; a directed test in the same class does. The model has no milestones, partitions or power losses.
