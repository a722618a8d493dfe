# Steady deletes held every delete

Found by an independent tester (a model). A job that deleted one file every 2 s kept all deletes, and remote edits of those paths,
from syncing for as long as it ran. `status` showed only queued changes.

**Cause.** `RemovalSeries` ended a delay relative to the folder's latest removal, so steady use extended it without limit.

**Fix.** `HeuristicDelay` ends every such delay 30 s after the detection of its own change. Only a series of over 100 changes in
the last 30 s, or a recognized backup, holds its changes for longer, and they are then reported as blocked. The estimates from
gaps and sizes stay, because they still protect a removal that ends within 30 s. The cost is in
[slow-root-removal.md](slow-root-removal.md).

**Test.** `BoundedDelayScenarioTest.steadyDeletesHoldNeitherADeleteNorARemoteEdit`, `fastRemovalIsHeldAndReportedUntilItEnds`,
`SteadyUseScenarioTest` and `steady_deletes_starve.py`.
