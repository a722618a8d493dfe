# A recovered edit conflicted with its base after a colleague's chmod

**Found by.** A model, and reproduced in a simulator scenario.

**Symptom.** After a queued edit, a concurrent `chmod 600` and a lost index, the old content remained as a conflict, and the edit was not owner-only.

**Cause.** `EditMatcher.findLiveBase` needed the recorded version to be live, and the `chmod` had replaced it.

**Fix.** The recorded version is also the base while a live version only repeats it. The seal then replaces that one, as with an intact index.

**Limit.** The history must still have the recorded version.

**Cost.** None that is known.

**Test.** `LostQueueScenarioTest.recoveredEditReplacesItsBaseAfterAConcurrentChmod`.
