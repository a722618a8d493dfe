# A device without its folder's current key stalled silently

**Found by.** An independent tester (a model), on real processes: `regressions/load/missing_folder_key_stalls_silently.py`.

**Symptom.** After a `share` that was concurrent with a `revoke`, the device downloaded nothing and was healthy. Repeating `share` signed nothing.

**Cause.** The grant had the key of the previous epoch, and `share` compared only the access.

**Fix.** Every change that reaches most servers ends with `MembershipEdit.repairKeys`, which gives each current key to exactly the folder's devices.
It also rotates a key that a device without access holds after concurrent rotations. A device reports a missing key as a problem.

**Cost.** None.

**Tests.** `MissingKeyScenarioTest`, `GridEditorTest.keysAreRepairedAfterAChangeThatWasConcurrentWithARevocation`.
