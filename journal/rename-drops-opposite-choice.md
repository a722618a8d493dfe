# A rename dropped the opposite choice between two created files

**Found by:** an independent tester (a model), on real processes.

**Symptom:** Two users created the same path, and each deleted the other's copy. One then renamed the file or its directory. The other's version vanished.

**Cause:** The two versions are different files. The rejected one had no location, so nothing was live at its path, which looked like the delete of the whole conflict.

**Fix:** The choice is also published if the file of its copy is live elsewhere. The rejected main file remains the copy's owner, and is not removed before the copy's edit is sealed. After the rename of the file alone, it stays under the old name.

**Cost:** None.

**Test:** `CopyChangeScenarioTest.choiceAmongCreatedFilesSurvivesTheOppositeChoiceAndARename`; `rename_drops_opposite_choice.py`.

**Open:** The choice still vanishes if the rename changes the extension (`offlineChoiceSurvivesTheOppositeChoiceAndANewExtension`, an expected failure).
That rename is a delete and a create. The file's records are those of a user who deletes the copy and then the main file, which a choice must not revive.

**Failed attempt:** `SubstituteRules.needsSubstitute` also published the choice if a backup name in the same directory had the rejected version's content and time.
The test still failed. The reason was not traced.
