# A recovered edit conflicts with its base after a colleague's chmod

**Found by.** A model, and reproduced in a simulator scenario.

**Symptom.** After a queued edit, a concurrent `chmod 600` and a lost index, the old content remains as a conflict, and the edit is not owner-only.

**Cause.** Read from the code, not confirmed by a fix. `EditMatcher.findLiveBase` needs the recorded version to be live, and the `chmod` has replaced it.

**Fix.** Open. None was attempted.

**Test.** `LostQueueScenarioTest.recoveredEditReplacesItsBaseAfterAConcurrentChmod`, an expected failure.
