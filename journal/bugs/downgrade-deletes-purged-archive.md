# A return to the previous release deleted the archive of a purged folder

**Found by:** an independent tester (a model).

**Symptom:** With default settings, a folder was archived and purged. After the servers had run ccf68664 for 20 s and were upgraded again,
the archive was gone.

**Cause:** By reading, that of [downgrade-frees-milestone.md](downgrade-frees-milestone.md). The older release takes the archive for a
checkpoint of the purged folder, which it drops at once.

**Fix.** Fixed: [downgrade-frees-milestones](downgrade-frees-milestones.md) has the change, its cost and its test.

**Tests:** `regressions/load/downgrade_deletes_purged_archive.py`.
