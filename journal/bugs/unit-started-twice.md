# A unit was started twice after its old records were read

**Symptom.** In 1 of 11 runs of `races_at_upgrade.py stopped` under load, the upgraded device stopped with a `NullPointerException` in `SealQueue`.

**Cause.** From the code: a unit stayed deferred while `LegacyRaces` read its history. A retry started a second read, whose result queued the unit
again, so the queue's count exceeded its units. Only nodes of log formats 1 and 2 need that read.

**Fix.** The unit is busy during the read.

**Test.** None is deterministic, because the simulator has no old records. With a retry forced during each read, the script timed out without the fix
(one run, with no crash), and passed twice with it.
