# A loop of scans stopped all deletes

Found by an independent tester (a model), after the detection barrier was added. A changed file with a conflict copy, beside a
blocked entry, kept the daemon listing that directory.

**Cause.** The change requested a scan of its copies, which a blocked entry turns into a listing, which found the change again.
The barrier waits for those scans.

**Fix.** The scan of the copies was removed when their owner began to decide about them.

**Test.** `BoundedDelayScenarioTest.conflictBesideABlockedPathStopsNoDelete` and `invalid_name_stops_deletes.py`.
