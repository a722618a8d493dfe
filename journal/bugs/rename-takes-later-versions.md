# A rename took versions that reached the old path after it

**Found by.** The simulator (seeds 6590 and 9457 of 237013b, and 11541).

**Symptom.** A deleted conflict copy or unselected file returned at the new name. A new file at the old path became a version of
the renamed file.

**Cause.** The rows move 1 s after a rename, or when a running commit ends. Whatever the old path had by then counted as renamed: a copy
that was installed meanwhile, an unselected version that was merged, and a save that the stalled commit had spooled.

**Fix.** A move protects only the copies and unselected versions from before its detection. Nothing is spooled at a suspended path.

**Cost.** While a commit stalls, only the last save at either name of a rename is kept.

**Test.** `PendingRenameScenarioTest`.
