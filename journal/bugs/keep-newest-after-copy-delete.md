# `--keep-newest` kept the oldest save

**Found by:** two independent testers (models).

**Symptom:** After the delete of one copy in a three-way conflict, the oldest save was listed with the time of that delete, and
won.

**Cause:** The main file was published again with the present time and the deleting device.

**Fix:** A version that keeps another's content carries that save's device and time. Conflict lists, rules and copy names use
those. The record's own time is unchanged, so `restore --at` still sees when it was published.

**Cost:** About 20 bytes in such a version; new fields in the log and the index.

**Test:** `ResolutionScenarioTest.keptVersionHasTheTimeAndDeviceOfItsSave`,
`CopyChangeScenarioTest.copyDeleteKeepsTheTimeOfTheMainFilesSave`, `keep_newest_after_copy_delete.py`.
