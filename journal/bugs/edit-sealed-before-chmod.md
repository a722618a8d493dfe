# An edit that raced with `chmod 600` lacked the restriction

**Found by.** Code review by a model. A scenario confirmed it.

**Symptom.** An edit and a chmod were both sealed before either was merged. The file was then owner-only only on the devices that had installed the chmod.

**Cause.** The chmod was deleted as an obsolete substitute, and its restriction with it.

**Fix.** The device that would delete it publishes an owner-only substitute of the edit instead, which replaces both.

**Cost.** One segment for each such file. Until it arrives, the edit has the wider mode on the devices that never had the chmod.

**Test.** `MissedRestrictionScenarioTest.editThatIsSealedBeforeTheMergeOfAChmodBecomesOwnerOnly`.
