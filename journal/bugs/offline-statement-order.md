# An offline approval evicted a live server

**Found by.** An independent tester (a model), on real processes.

**Symptom.** An outdated home gave a new server the number of a running one, which left the membership without a drain. Its
`set-retention` was dropped silently.

**Cause.** The outdated home's sequence was lower, so it won the first-wins rule for numbers and lost the last-wins rule for
folders.

**Fix.** The rebase drops both, and `publish` exits with 1 and names them. The sequence is at least the signing time, which orders
two homes that each reach a part of the grid.

**Attempts.** Requiring a majority of the servers for every enrollment needs no clock, but would forbid replacing 7 lost servers
of 10.

**Cost.** The order across a partition depends on the administrators' clocks.

**Test.** `ConcurrentAdministrationTest`, `regressions/load/offline_statement_order.py`.
