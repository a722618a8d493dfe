# An interrupted drain was applied again after its cancellation

**Found by.** An independent tester (a model), as a lead. The script confirmed it on real processes.

**Symptom.** A `drain` is signed offline, or interrupted before a server has it. A second administrator home drains that server and cancels the drain.
The first home's next command drains it again, without a warning. The manual says that such a change is dropped if its server was changed meanwhile.

**Cause.** `StatementRebase` compared only the present value with the one that the signer saw, so it missed a change that was undone. The unit test showed the same for a retention,
a retirement and write access, which was given again after its withdrawal. A milestone's release was not checked at all.

**Fix.** A subject also counts as changed if a statement that the signer did not see has a fact about it. The statements that settle the home's own earlier offline changes do not count.
A release is dropped after an unseen cancellation. Revocations and the cancellation of a release still always apply.

**Cost.** From the code: such a change is dropped with a warning, and must be repeated if it is still intended.

**Tests.** `ConcurrentAdministrationTest#refusesToRebaseAChangeThatWasRepeatedAndUndone` and `#rebasesSuccessiveOfflineChangesOfOneSubject`; `regressions/load/interrupted_drain_applies_again.py`.
