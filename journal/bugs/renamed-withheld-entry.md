# A withheld entry was published after a rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After the loss of the rule `Payroll*`, `mv Payroll/2026 "Payroll 2026"` published the directory. So did a save that kept a withheld file under a temporary name for 25 s.

**Cause.** Only the top entry of a withheld tree had a known identity. An absence of 20 s dropped both the path and the identity.

**Fix.** Every entry of a withheld tree has a recorded identity. That of the top entry outlasts the absence of its path, and a path is not absent while its file is beside it under a temporary name.

**Failed attempts and wrong guesses.** To avoid listing the tree, the first fix let the lost rules withhold every new path. That also caught renamed synced files, and deleted them elsewhere.

**Cost.** See [the second fix](lost-rule-deletes-renamed-file.md).

**Tests.** `WithheldEntryScenarioTest.renamedEntryStaysWithheld`, `entryThatReturnsStaysWithheld` and `slowSaveStaysWithheld`; `renamed_withheld_entry_published.py`.
