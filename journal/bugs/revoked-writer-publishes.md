# A revocation succeeded on 2 of 12 servers, and the device went on writing

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `revoke` exited with 0 in a cut-off branch. The other 10 servers then acknowledged the device's save.

**Cause.** One server counted as enough for every statement.

**Fix.** `revoke` and `unshare` exit with 1 while 10 servers may lack the statement. With fewer, the device cannot collect the 10
confirmations of a save.

**Cost.** These two commands fail during the loss of a site of 10 servers, although the statement is signed and spreads.

**Test.** `regressions/load/revoked_writer_publishes.py`.
