# Deleting one version of a renamed conflict ended the rename's protection

**Found by:** an independent tester (a model), as a lead.

**Symptom:** A user renamed a file in conflict and deleted its main file. An offline delete of the whole conflict then removed the version that this user had kept.

**Cause:** The first delete replaces the move by a location that names no version, and such a location did not win against a delete.

**Fix:** A deleter that has not applied that location takes it for the user's move.

**Cost:** None. A delete that is sealed before the location arrives [needed another fix](kept-copy-lost-after-rename.md).

**Test:** `CopyChangeScenarioTest.renamedCopyWhoseMainFileIsDeletedSurvivesAnOfflineDelete`.
