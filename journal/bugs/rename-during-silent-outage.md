# A rename during a silent outage stopped the spool

**Found.** By an independent tester (a model). While the servers were silent, a file was saved, its directory renamed, and another file
in it saved three times. The first two saves were in no history.

**Cause.** A rename suspends both subtrees until their running steps end, and a suspended path is neither read nor spooled. The Prepare
of the first save hung until the connection timed out.

**Fix.** After 0.3 s, the rename interrupts the uploads and seals of its paths. A running Prepare is cancelled, and aborted once the servers answer.

**Cost.** The cancelled segment's other changes are spooled and sent again, on a new replica.

**Test.** `SilentOutageScenarioTest`, `rename_during_silent_outage.py`.
