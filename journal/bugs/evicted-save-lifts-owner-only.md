# The save of an evicted file lifted its restrictions

**Found by.** An independent tester (a model), with `save_of_evicted_file_lifts_owner_only.py`.

**Symptom.** A 0600 file and a 0755 file were 0644 on every device after a save.

**Cause.** The editor created a new file with the default mode. Against the restored row that was its user's `chmod`.

**Fix.** `EvictedRows` gives the new file the owner-only and executable flags and the local rights of the evicted one, before it restores the row. If that fails, the save
has no base.

**Cost.** Blocking calls on the event loop, once per such save. Another file that is moved to the name gets those flags too.

**Tests.** `EvictedSaveScenarioTest#saveKeepsTheModeOfTheEvictedFile`; the script.
