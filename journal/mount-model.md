# Runs of the mount's model

`regressions/files/mount_model.py FIRST_SEED SEED_COUNT ROUND_COUNT BATCH_SIZE`. One seed took about 100 s, mostly in waits, so a batch of seeds now shares them.

| Code | Arguments | Result |
|---|---|---|
| 045537e3 | `1 1 6` | Fails: a conflict is missing. |
| Before c7125f95 | `101 25 12 25` | Seeds 102 and 121 fail: [a backup survives its delete](bugs/mount-backup-save-replaces-unread-version.md). |
| That commit's mount | `126 50 12 50`, `176 40 12 40` | 90 seeds pass. |
| 4078ab46 with the mount of a59d0267 | `2001 100 6 50`, `2101 100 6 50` | 200 new seeds pass. |

The model never reuses a name, and appends and overwrites no unread file in one step. So it missed `mount_rename_invents_conflict.py` and `mount_touch_hides_unread_version.py`.
