# An upgrade backdates a queued choice in a conflict (open)

**Found by** an independent tester (a model): `upgrade_backdates_queued_choice.py`, which is its expected-failure test.

**Symptom.** An offline laptop deletes a conflict copy under `ccf68664`, and is upgraded. `restore --at` a time during the conflict then writes only one version.

**Cause.** The old queue has no time of the choice. `LegacyQueue.captureChoice` takes the versions' times and the main file's change time, which all precede it.

**Not attempted.** The time of the upgrade is the safe bound, but `FolderIndex.Migration` has no clock yet.
