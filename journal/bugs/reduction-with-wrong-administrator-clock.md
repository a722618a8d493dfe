# A slow administrator's clock applied a reduction at once

Found by an independent tester (a model).

**How it showed.** `set-retention a 5s` on a machine that was 25 hours behind printed how to cancel the reduction, which had already applied.

**Cause.** The statement has an absolute deadline from the signer's clock. `purge-folder` compared two readings of such clocks.

**Fix.** Each server stores when it received a reduction or a retirement (`Receipts`). A reduction applies at the later of the deadline and a
day after the receipt. A purge cannot be cancelled, so a delay on the servers would be useless: the command asks them for the retirement's
age, and needs a day on most. `set-retention` asks them whether an earlier reduction has applied, and assumes that it has not if most do not answer.

An independent tester (a model) found two faults in the first version of this fix. It always assumed that an earlier reduction had not
applied, which revived the former retention for a day. And a receipt outlived a cancellation, so the same fact, signed again from a
restored home, applied at once.

**Cost.** After an upgrade, a wipe or an index rebuild, a server keeps the earlier retention for another day. `purge-folder` without
`--force` needs most servers.

**Test.** `BaseSelectionTest.reductionFromASlowClockWaitsADayAfterItsReceipt`,
`reductionThatIsSignedAgainAfterItsCancellationWaitsAgain` and `retirementAgeCountsFromItsReceiptOnMostServers`;
`regressions/load/retention_after_applied_reduction.py`.
