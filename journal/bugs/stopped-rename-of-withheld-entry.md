# A withheld directory was published after a rename during a stop

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `Payroll/` was withheld, and was renamed while the daemon was stopped. The next start published it.

**Cause.** The identities of the withheld entries were only in memory.

**Fix.** They are rows of the ignore table, which the journal mirrors and a rebuild keeps.

**Cost.** One new kind of row. That of a deleted entry is never removed.

**Tests.** `WithheldEntryScenarioTest.renamedEntryStaysWithheld`; `stopped_rename_publishes_withheld_file.py`.
