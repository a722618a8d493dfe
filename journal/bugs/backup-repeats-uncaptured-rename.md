# A backup repeated a directory's rename that it had not captured

**Found by.** Seed 73050 on d659c3eb. A grid of scenarios (kind of restore, retention, time of the later rename) then showed two causes.

**Symptom.** A backup is taken within 1 s of `mv first second`, and a colleague later runs `mv second third`. The backup is restored.

| The rename's record | Result | Cause | Fix |
|---|---|---|---|
| Is in the history | An empty `second` returned everywhere, if the backup had its index or none. | A directory without a row in the backup counted as created after the copy, and matched no dead version. | It matches if this device has published that path since the backup. |
| Is collected | `third` was renamed to `second` again. | `UnrecordedRenames` took the unknown `second` for a rename after the restore. | If the device has published since the backup, the history starts after it, and the directory has another name by now, its files are matched as outdated. |

**Wrong guess.** That the colleague's rename must fall into the rebuild, as in the seed. No timing of it showed the second cause.

**Open.** If the colleague has renamed the directory back to `first`, and that record is collected, the rename is published again. The remaining KEEP could be any later change of the directory.

**Cost.** Derived from the code: after the restore of such an old backup, a user's rename before the first start loses to an earlier rename of the same directory. Its files are downloaded again.

**Tests.** `UncapturedBackupScenarioTest`.
