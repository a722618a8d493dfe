# A replacement laptop dropped its predecessor's queued restrictions

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A laptop had queued `chmod 600` and `chmod 700`. Its working copy was copied to another device. The entries stayed owner-only there, but readable by everyone on the other devices. `wait` exited with 0.

**Cause.** Another device's journal is not replayed. The rebuild matches the entries by content with their published versions, and takes the modes on disk for local ones.

**Fix.** The record of an entry with a queued `chmod` in a foreign journal omits the owner-only flag, so the rebuild captures the restriction again.

**Cost.** A restriction that the other device had published, and that a colleague has lifted since, returns.

**Tests.** `CopiedRootScenarioTest.restrictionThatAnotherDeviceHadQueuedIsPublished`; `new_laptop_drops_queued_restriction.py`.
