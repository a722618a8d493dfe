# A discarded directory was installed again, and then published

**Symptom.** `MaintenanceCommandTest#discardedEditsAreReplacedAndNeverPublished` failed once under load: the new directory that
`flette discard` had removed was back, empty, and was published when write access returned.

**Cause.** A discard removes the entries first, and then withdraws their operations. In between, the projection still shows the queued
directory, so the installer could create it. After the withdrawal it looked like a user's new directory.

**Fix.** The discard suspends its paths until the withdrawal has ended. With random disk delays, 20 of 400 simulated runs failed before, and none after.

**Wrong guess.** That a save was captured during the discard. 26 timings of one new file passed; the race needs an operation that is already queued.

**Test.** `DiscardScenarioTest#removedDirectoryIsNotInstalledBeforeItsWithdrawal`.
