# Starting over with a damaged index empties the folder on every device

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With the daemon stopped, `rm state/*.db; rm -r Projects/*` deletes all files everywhere. So does a disk fault that damages the index and loses the directories. 0b4be7ca downloads them again.

**Cause.** Since c82284c9, `IndexRecovery` skips `EmptiedRootCheck` after a `StoreDamagedException`. A partly removed store raises that too, and damage is itself a reason to start over.

**Fix.** A damaged index is checked like a missing one again: `EmptiedRootScenarioTest.resetBesideADamagedIndex*`.

**Second cause.** A store that had never flushed its log recovered whole without its `.db` file. No index was lost then, so the deletes were ordinary ones. The script failed so in 3 of 5 runs.

**Second fix.** A log with records beside a database without a schema is damage. No crash leaves that: the schema is durable before the first commit, and a store's logs are deleted before its database.

**Wrong guess.** That servers need this recovery. They rebuild the index from their volumes, as they do if a flushed database is lost.

**Cost.** Derived from the code: no further I/O. A server whose new database is removed rebuilds its index.

**Tests.** `StoreDamageTest.lostDatabaseBesideAnUnflushedLog*`; `start_over_with_damaged_index_empties_folder.py`.
