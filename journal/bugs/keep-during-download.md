# Keep reported success while a version was downloading

**Found by:** an independent tester (a model).

**Symptom:** `resolve --keep-newest` resolved "1 of 1", and the conflict remained.

**Cause:** A resolution replaces only the versions on disk, but the rules and the page choose among all live ones.

**Fix:** A choice by version is refused until the working copy shows every version.

**Cost:** None.

**Test:** `ResolutionScenarioTest.choiceAmongVersionsThatAreNotDownloadedIsRefused`, `keep_during_download.py`.
