# After a chmod, a rename no longer protected a file from a delete

**Found by:** an independent tester (a model), on real processes.

**Symptom:** A laptop deleted a directory offline. A colleague made its files read-only and renamed it. Those files vanished on all devices.

**Cause:** The move named the chmod's substitute and not the laptop's base, so it did not win. The delete then replaced that substitute.

**Fix:** If a live version keeps the deleted save, every move of the file counts as one of that save. That also covers choices, republications and several changes.

**Cost:** None.

**Test:** `PermissionChangeScenarioTest.renameWithPermissionChangesSurvivesAConcurrentDelete`; `chmod_removes_rename_protection.py`.
