# A choice lost to the opposite choice and an edit

**Found by.** An independent tester (a model), on real processes.

**Symptom.** One user deletes the conflict copy. At the same moment the other deletes the opposite
copy and edits. Only the edit remained; the first user's version was in the history.

**Cause.** The edit arrives during the second in which a delete settles. The rejected version was then dead, so the first user's choice
published nothing. If it did, the colleague's choice replaced that substitute, because it did not look like a rejection of the edit.

**Wrong guess.** The report included a `chmod`, which was blamed. The version also vanished without it.

**Fix.** A choice is published while any other content is live. Its record is marked as a choice, and the rejection of a version
replaces only its unmarked substitutes. The mark also replaces a guess from the permissions.

**Cost.** Two bytes in the record, and one more record in this race. If users delete different copies of three versions at once, the conflict returns in either order.

**Test.** `CopyChangeScenarioTest`: `copyDeleteSurvives*` and `choiceWithAChmodSurvivesTheOppositeChoiceAndAnEdit`.
