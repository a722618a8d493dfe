# A server was `drained` while it had one of 3 shares outside a site

**Found by.** An independent tester (a model), on real processes: `regressions/load/drained_ignores_site_shares.py`.

**Symptom.** `remove-server` accepted it at once, and a version then depended on one site.

**Cause.** `DrainCheck` counted any 10 confirmations. Versions that are older than the site names have 10 at one site.

**Fix.** A server outside a site also needs 3 confirmations outside it, or as many as the grid has active servers there. A device's home that may
not read a purged folder's milestones no longer reports `drained` either.

**Cost.** A drain waits for an unreachable server if only that one can keep the site limit.

**Tests.** `RedundancyReportTest.serverOutsideASiteIsDrainedOnceAnotherThereHasItsShares`, and its random operations.
