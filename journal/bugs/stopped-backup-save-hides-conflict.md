# A save with a backup, made during a stop, hides a conflict

**Found by.** An independent tester (a model), on real processes.

**Symptom.** While no daemon runs, an application moves `plan.dwg` to `Backup/` and saves the new version under the old name at once. If it
saves again later, or the file's mode changes, a colleague's concurrent edit replaces the backup on every device, and no conflict is flagged.
The same happens to a bundle, and to a slow save under a lock file. 045537e3 flags the conflict.

**Cause.** `RenameProbe.isLateSuccessor` takes the birth or change time of the entry that has the old name now for the time at which the name was
used again. That is only an upper bound: each later save by rename, `chmod` or new hard link raises it. `isMove` then takes the first save for a move.

**Fix.** Fixed: [reused-name-hides-rename](reused-name-hides-rename.md) has the change, its cost and its test.

**Tests.** `stopped_backup_save_hides_conflict.py`.
