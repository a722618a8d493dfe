# A withheld entry was published after a rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After the loss of the rule `Payroll*`, `mv Payroll/2026 "Payroll 2026"` published the directory. So did a save that kept a withheld file under a temporary name for 25 s.

**Cause.** Only the top entry of a withheld tree had a known identity. An absence of 20 s dropped both the path and the identity.

**Fix.** The lost rules keep withholding new paths while any directory is withheld. An identity outlasts the absence of its path, and a path is not absent while its file is beside it under a temporary name.

**Failed attempts and wrong guesses.** An identity for every entry below a withheld directory was rejected: such a tree has no watch, and can be a cache of any size.

**Cost.** While a directory is withheld, unrelated new files that match a lost rule are withheld too. A new state of the stored rules.

**Tests.** `WithheldEntryScenarioTest.renamedEntryStaysWithheld`, `entryThatReturnsStaysWithheld` and `slowSaveStaysWithheld`; `renamed_withheld_entry_published.py`.
