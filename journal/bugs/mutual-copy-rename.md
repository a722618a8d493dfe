# The main file vanished when both authors renamed or edited their copies

**Found by:** an independent tester (a model).

**Symptom:** `plan.dwg` disappeared from every device, although nobody had deleted it.

**Cause:** Each change deleted the other author's version. Only a copy's delete also published the main file again.

**Fix:** An edit or a rename does so too, when its new file is sealed.

**Cost:** One more record for each such change.

**Test:** `CopyChangeScenarioTest.mainNameKeepsAVersionIfBothAuthorsChangeTheirCopies`, `mutual_conflict_copy_rename.py`.
