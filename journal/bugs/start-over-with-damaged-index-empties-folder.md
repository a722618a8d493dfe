# Starting over with a damaged index empties the folder on every device

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With the daemon stopped, `rm state/*.db; rm -r Projects/*` deletes all files everywhere. So does a disk fault that damages the index and loses the directories. 0b4be7ca downloads them again.

**Cause.** Since c82284c9, `IndexRecovery` skips `EmptiedRootCheck` after a `StoreDamagedException`. A partly removed store raises that too, and damage is itself a reason to start over.

**Fix.** A damaged index is checked like a missing one again: `EmptiedRootScenarioTest.resetBesideADamagedIndex*`.

**Open.** A store that has never flushed its log recovers whole without its `.db` file. No index is lost then, so the deletes are ordinary ones. The script failed so in 3 of 5 runs.
Treating that as damage was not attempted: the servers' stores share the code, and need the recovery.

**Cost.** Not measured.

**Test.** `start_over_with_damaged_index_empties_folder.py`.
