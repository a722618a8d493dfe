# Open: a choice with a chmod loses to the opposite choice and an edit

**Found by.** An independent tester (a model), on real processes.

**Symptom.** One user deletes the conflict copy and changes the file's mode. At the same moment the other deletes the opposite
copy and edits. Only the edit remains; the first user's version is in the history.

**Cause.** Read from the code. The chmod is a substitute, which yields to an edit that rejects its original.

**Fix.** The fix for two opposite choices with a chmod each does not cover it.

**Test.** `CopyChangeScenarioTest.choiceWithAChmodSurvivesTheOppositeChoiceAndAnEdit`, an expected failure.
