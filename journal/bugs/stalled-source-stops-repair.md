# One stalled source stopped its peers' repair

Found by an independent tester (a model).

**How it showed.** Two substitutes stopped part-way, with 7 healthy sources.

**Cause.** A bulk rebuild waits for all its reads, and only the probe, which the index answers, had a timeout.

**Fix.** The source fails the read after 10 s, and refuses probes and reads until its disk answers. A timeout in the rebuilder was rejected,
because on a slow link it would discard good reads.

**Cost.** Each stalled source delays a repair by 10 s, once.

**Test.** `FailingServerTest.stalledSourceStopsNoRepair`.
