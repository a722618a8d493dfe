# A disk that was added to the smaller site stayed almost empty

**Found by.** An independent tester (a model), on real processes: `regressions/load/added_disk_at_small_site_stays_empty.py`.

**Symptom.** Beside three annex servers at 50%, a fourth stopped at 12%, with `EXHAUSTED`.

**Cause.** `FillLevels` had one target for the whole grid, which the site limit makes unreachable for the servers outside a dominant site.

**Fix.** Such a site gets 7 shares of 10 and the other servers 3, each in proportion to their capacities.

**Cost.** None measured.

**Tests.** `RebalanceTest.serverThatIsAddedOutsideADominantSiteLevelsWithTheOthersThere`.
