# A restart during a rebuild dropped queued renames

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Offline, `rm plan; mv draft plan`, a lost index and one more restart. `draft` returned, or the replaced `plan` did as a conflict copy.

**Cause.** The adopted spool implies a record of the delete at `plan`. The first row of the unmatched file there withdrew it, and with it the lost index's record.

**Fix.** A file that awaits its match writes no record.

**Cost.** None.

**Test.** `LostQueueScenarioTest` runs every queue with `RESTART_IN_REBUILD`; `regressions/load/restart_in_rebuild_drops_queued_changes.py`.
