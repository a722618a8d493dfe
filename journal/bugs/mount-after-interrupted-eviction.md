# The mount omitted files after a crash during an eviction

**Found by.** An independent tester (a model), with `mount_hides_files_after_interrupted_eviction.py`.

**Symptom.** `mv` out of the mount deleted files that it had not listed, and an append created a new file.

**Cause.** A row was taken for a file on disk unless its eviction was running, which a restart forgets.

**Fix.** The durable mark of the row decides. Such a file is listed as absent, counts as missing for a pin, and its fetch waits for the scan.

**Cost.** None.

**Tests.** `AbsentEntriesScenarioTest#fileIsListedAfterAnInterruptedEviction`; the script.
