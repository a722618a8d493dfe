# A queued `chmod 600`, and one of a conflict copy, stayed on their device

**Found by.** A model, in earlier work on permissions. It had no test; scenarios have now confirmed both.

**Symptom.** An offline user made a file owner-only while a colleague edited it or changed its extension. It stayed readable on every other device.
So did the version of a conflict copy that a user made owner-only.

**Cause.** A change of permissions was dropped if its content was no longer live, and a copy's permissions were never published.

**Fix.** `PermissionSubstitutes` publishes an owner-only substitute of each successor, or of the copy's version, before the row records the new mode.
That substitute keeps its version's position by rank, and the projection leaves a version with the device that saved it, so no main file changes its content.

**Regression.** The first fix gave every change of permissions to the device that saved the content. Another independent tester (a model) showed that
a colleague's chmod of a kept version then replaced that device's newer main file. Only a substitute whose rank is below its time now counts so, and after the device's own versions.

**Open.** In a conflict, no such substitute is published for a version that another device than its author has kept or changed, or whose rank is in the future. That device's main file would change.
A clock that is over 5 s behind makes an ordinary chmod look like such a substitute, so its device can lose a kept version's name to a later save.

**Rejected.** Publishing the chmod beside the edit, for `ObsoleteSubstitutes` to merge, would show a false conflict. Deriving the change from the rows
afterwards cannot tell it from a umask.

**Cost.** One segment for each such version, and the copy's name gets another hash. A concurrent version of a higher rank counts as a successor, so it can become owner-only too.
Release 0.1.0 shows another version of the conflict as the main file on the device that saved the copy's.

**Test.** `QueuedRestrictionScenarioTest`, `queued_chmod_stays_local.py` and `chmod_swaps_main_file_of_author.py`.
