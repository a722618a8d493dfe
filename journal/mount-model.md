# Runs of the mount's model

`regressions/files/mount_model.py FIRST_SEED SEED_COUNT ROUND_COUNT BATCH_SIZE`. One seed took about 100 s, mostly in waits, so a batch of seeds now shares them.

| Code | Arguments | Result |
|---|---|---|
| 045537e3 | `1 1 6` | Fails: a conflict is missing. |
| Before c7125f95 | `101 25 12 25` | Seeds 102 and 121 fail: [a backup survives its delete](bugs/mount-backup-save-replaces-unread-version.md). |
| That commit's mount | `126 50 12 50`, `176 40 12 40` | 90 seeds pass. |
| 4078ab46 with the mount of a59d0267 | `2001 100 6 50`, `2101 100 6 50` | 200 new seeds pass. |
| Just before 7212c737, with the stricter check below | `4001 100 6 50`, `4101 100 6 50` | 200 new seeds pass. They missed [a race](bugs/mount-append-revives-deleted-file.md) that this code had. |
| 090ed222, before its last rebase | `4401 100 6 100`, `4501 100 6 100` | 200 new seeds pass. The mount's only later change, f0f8dc22, concerns invalid ignore rules, which the model never has. |
| 7a7bb9b2 | `41001 100 12 25`, `41101 100 12 25` | 200 new seeds pass. |

The model never reuses a name, so it missed `mount_rename_invents_conflict.py`. It took an append for a read, and so missed `mount_touch_hides_unread_version.py`.
It now requires a conflict after an append, a `chmod` or a rename in the same round, but seldom draws such a pair for one file.
