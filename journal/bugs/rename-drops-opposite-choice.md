# A rename dropped the opposite choice between two created files

**Found by:** an independent tester (a model), on real processes.

**Symptom:** Two users created the same path, and each deleted the other's copy. One then renamed the file or its directory. The other's version vanished.

**Cause:** The two versions are different files. The rejected one had no location, so nothing was live at its path, which looked like the delete of the whole conflict.

**Fix:** The choice is also published if the file of its copy is live elsewhere. The rejected main file remains the copy's owner, and is not removed before the copy's edit is sealed. After the rename of the file alone, it stays under the old name.

**Cost:** None.

**Test:** `CopyChangeScenarioTest.choiceAmongCreatedFilesSurvivesTheOppositeChoiceAndARename`; `rename_drops_opposite_choice.py`.

A rename that changes the extension had [another cause](new-extension-drops-opposite-choice.md).
