# A new extension dropped the opposite choice

**Found by:** an independent tester (a model).

**Symptom:** Two users each deleted the other's conflict copy, and one then changed the file's extension. The other's version vanished.

**Cause:** That rename is a delete and a create. It leaves nothing at the old path, like the delete of the whole conflict, which a choice must not undo.

**Fix:** The choice becomes a plain resolution, which is always published, if the rejected version has a new name. For a choice that is already pending,
`ConcurrentChoices` finds that name in the delete's segment. For a later one, `CopyOwners` finds the content and time in the same directory.

**Failed attempts:** Two searched for the rejected content at the seal, of the main file and of the copy. The copy's row, which alone has that content, is removed as soon as the choice is recorded.

**Cost:** One listing of the directory in the index, if a copy of a deleted file is changed. A colleague's `cp -p` of the rejected version there counts as its rename.

**Open:** A pending choice still vanishes if its device returns through a checkpoint. So does one that is found after the merge, if the new name is in
another directory or has been edited.

**Test:** `CopyChangeScenarioTest.offlineChoiceSurvivesTheOppositeChoiceAndANewExtension` and `renamedCopyDoesNotReviveAFileThatAColleagueDeleted`.
`choiceWhileStoppedSurvives*` is an expected failure.
