# An offline choice conflicted with an edit of the chosen version

**Found by:** not recorded. The test was added as an expected failure with [a neighbouring fix](substitute-against-concurrent-edit.md).

**Symptom:** A user deleted a conflict copy offline. A colleague deleted the same version as the main file, and the remaining one was then edited. The
edit was flagged against its own predecessor.

**Cause:** A plain delete names no kept save, so the choice stayed pending. After the merge, the edit looked like the opposite choice.

**Fix:** A pending choice ends when an edit arrives while only the chosen version is live. An online device would have published no substitute then either.

**Rejected:** Ending it at the delete loses the chosen version to a third user's opposite choice.

**Cost:** One read of the index per merged edit. A device that returns through a checkpoint does not see the record, and still gets the conflict.

**Test:** `ConcurrentRepublicationScenarioTest.offlineCopyDeleteYieldsToAMainFileDeleteAndALaterEdit` and `offlineCopyDeleteSurvivesAMainFileDeleteAndTheOppositeChoice`.
