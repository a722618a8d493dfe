# A save during the first scan needed more than 10 servers

In 1 of 4 runs under load, a new grid with 10 of 23 servers up did not acknowledge its first save within 120 s.

**Cause.** Every file that a join's first scan finds is compared with the history, which needs a barrier: 14 of these servers. On a slow machine, the scan ran after the save.
The original run left no trace; a scenario with that order gives the same stall.

**Fix.** If a join has no barrier after 10 s, and all unmatched files were written after it began, they are published like any later save.
A join of a directory with older files still waits for its barrier: only the whole history shows whether they are outdated.

**Test.** `EmptyJoinScenarioTest.fileThatTheFirstScanFinds*`.
