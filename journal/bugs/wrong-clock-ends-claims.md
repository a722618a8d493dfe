# A device whose clock is ahead ends its colleagues' claims

**Found by.** An independent tester (a model), with `wrong_clock_ends_claims.py`. 045537e3 has it too.

**Symptom.** A device's clock is a month ahead, and its user claims or releases any file. A colleague's claim for 3 days ends on every device, with no message,
and the file becomes writable. It breaks CL1 and CL5: a claim expires by each computer's own clock, and ending a colleague's needs `--force`.

**Cause.** `FolderClaims.addCollects` publishes a COLLECT for each claim that expired over 7 days ago by the local wall clock, without the offset of `GridClock`.
By reading, `HiddenNodes.hasUnexpiredClaim` uses that clock too.

**Fix.** Both use the servers' time. Without it, as offline, a device removes no claim of another.

**Cost.** From the code: none, since neither waits for the measurement.

**Test.** `ClaimScenarioTest#deviceWhoseClockIsAhead*`; the script. `#checkpointOfADeviceWhoseClockIsAhead*` covers the collector.
