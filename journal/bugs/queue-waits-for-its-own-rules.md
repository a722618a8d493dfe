# The queue waited for the download of its own ignore file

**Found by.** Simulator seed 70057 on d67ab647 (P6).

**Symptom.** A restored device had a new directory, its rename and a new `.fletteignore` queued. Its user deleted that file before the first scan. Nothing was ever published.

**Cause.** The ignore file waited for the rename, the rename for the new directory, and that for the rules. `IgnoreFileVersions` tried to download them, although no server had that version.

**Fix.** It reads a queued version from the spool. Without a copy, that version adds no rules.

**Test.** `QueuedRuleScenarioTest`.
