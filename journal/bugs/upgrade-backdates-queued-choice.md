# An upgrade backdates a queued choice in a conflict

**Found by** an independent tester (a model): `upgrade_backdates_queued_choice.py`.

**Symptom.** An offline laptop deletes a conflict copy under `ccf68664`, and is upgraded. `restore --at` a time during the conflict then writes only one version.

**Cause.** The old queue has no time of the choice. `LegacyQueue.captureChoice` took the versions' times and the main file's change time, which all precede it.

**Fix.** The choice has the time of the upgrade, or of the path's first queued save. A restore to a time between the choice and the upgrade therefore writes both versions.

**Cost.** Not measured.

**Test.** That script.
