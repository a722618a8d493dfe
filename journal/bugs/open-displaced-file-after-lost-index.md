# A save through an undetected handle was lost with the index

**Found by:** a reading of the code; an independent tester (a model) reproduced it.

**Symptom:** A replaced file was still open in an application that the daemon could not see. After an index rebuild, its next save
went nowhere.

**Cause:** The rebuild deleted every unchanged displaced file, although its writers were unknown.

**Fix:** Such a file is retained again, so a later save becomes a conflict. If the folder no longer has its path, it stays a
reported orphan. The [budget](../open-files.md) of retained files is unchanged.

**Cost:** Where writers are never known, recently deleted files are reported as orphans after a lost index.

**Test:** `LastCopyScenarioTest.saveThroughAnUndetectedDescriptorSurvivesALostIndex`, `displaced_open_file_save_lost.py`.
