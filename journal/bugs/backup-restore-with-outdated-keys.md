# A backup that was read with outdated keys gave an older tree

**Found by:** an independent tester (a model).

**Symptom:** `backup restore --home` with the home of a laptop that had missed a key rotation wrote the tree from before that rotation. It
warned, but exited with 0 and needed no `--allow-partial`. `backup verify` reported intact volumes as lost.

**Cause:** `BackupCatalog.loadVolume` records a missing key as damage. `BackupSearch.selectHistory` then takes the last readable run for
the last one, and `BackupRestoreCommand` does not ask `hasUnknownEntries`. By reading, the same holds if the newest volume and its summary
are both damaged.

**Fix.** Fixed: [backup-with-outdated-keys](backup-with-outdated-keys.md) has the change, its cost and its test.

**Tests:** `regressions/load/backup_restore_with_outdated_keys.py`.
