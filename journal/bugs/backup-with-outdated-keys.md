# A backup that was read with outdated keys gave an older tree

**Found by.** An independent tester (a model), on real processes: `regressions/load/backup_restore_with_outdated_keys.py`.

**Symptom.** With the home of a device that had missed a key rotation, `backup restore` wrote the tree of an earlier run and exited with 0.
`verify` called the intact later volumes lost.

**Cause.** A missing key counted as damage, and a restore took the last run that it could read for the last one.

**Fix.** If an unreadable volume follows the last known run, for any cause, a later time needs `--allow-partial`. `verify` and `run` name the
missing key and stop.

**Cost.** None.

**Tests.** `OffsiteBackupScenarioTest.outdatedKeysHideNoRunAndShowNoDamage`.
