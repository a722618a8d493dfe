# A new or far-behind device misses the 60 s (open)

**Found by.** The promise checker, and an independent tester (a model).

**Symptom.** A rebuilding device showed a change after 80 s on saturated cores, and a new one needed 54 s for a folder whose
checkpoint had 125,000 entries.

**Cause.** Only commits that are written after the subscription overtake the backlog. A version that was acknowledged a second
earlier is merged after everything that precedes it.

**Fix.** None. No order meets the limit if the metadata acknowledged within one minute needs longer than that on the device's
link. For smaller cases, servers would have to announce recent saves as live, and a rebuild could no longer assume that its
working copy has never seen a live version ([catching-up.md](../catching-up.md)). That was not attempted.

**Test.** `BacklogDeadlineScenarioTest`, which is expected to fail.
