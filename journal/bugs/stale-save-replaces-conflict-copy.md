# A save that seemed stale replaced a conflict copy

**Symptom.** Seed 51776 of d4de4b3c lost an acknowledged version. A user had loaded it, it became a conflict copy, and the user overwrote the new main file.

**Cause.** A [clock step](unread-version-forgotten.md) made the save seem stale, so it got the loaded version as its base. The undecidable cases do the same, and were thought to keep every version.

**Fix.** A stale save replaces nothing if the loaded version is still live. After a really stale save, the conflict therefore also shows that predecessor.

**Test.** `StaleSaveScenarioTest#staleSaveKeeps*`.
