# A lost index brought back the rejected versions of a conflict

**Found by.** An independent tester (a model) saw a kept version stay as a conflict copy. A scenario that compares each queue with and without its
index reproduced that, and found the second symptom.

| Symptom | Cause | Fix |
|---|---|---|
| A conflict was resolved and its main file saved, both offline. After a lost index, all earlier versions were back. | The resolution withdraws the main file's record, and was recovered only if that file was unchanged. | An edit also replaces the versions whose copies are recorded as removed. |
| The version of a conflict copy that was edited offline returned. | The copy was only a new file. | A newer file at a recorded copy's name rejects that version, like a delete. |
| A copy that was edited and deleted offline returned, which that tester had also seen. | Its saves were in the spool, but not its delete. | `SpoolVerifier` queues the delete that the copy's record shows. |

**Still open.** If the main file was deleted offline, and its copy was edited too or a colleague edits the main version, the rebuild installs
another version under the main name before it looks for deletes. The deleted versions then stay. A lockless document that was saved after a resolution
conflicts, because its record no longer says whether it was read.

**Cost.** None measured.

**Test.** `LostResolutionScenarioTest`, with two expected failures.
