# Violations that remain after the reconciler and renames

The wider checks were kept although they fail, so that the failures stay visible. The causes below were read from traces, and no
fix has confirmed them. Any change of the device's I/O changes which seeds fail: replay them on the named commit.

## Simulator, commit 090162d

95 of seeds 1 to 100,000 fail. The checks are stricter than on 2de3010, where 15 of 10,000 failed, and inode numbers are now reused.
[rename-races.md](rename-races.md) has the causes that were removed in between.

| Count | Examples | Check | Finding |
|---|---|---|---|
| 18 | 48825, 50246, 67107 | Rename | A delete precedes its new name. In those examined, the target was unreadable or had no event within 1 s. |
| 19 | 9933, 46334, 10814 | Rename, race | A rename is published as a new file. The probe rejects it on a clone, after a touch, or after a write in place. |
| 11 | 49048, 73198, 97384, 46974 | P4, P6, I10 | Probably a reused inode number that is taken for a rename. In the first three, a concurrent change is lost to it. |
| 15 | 19891, 22444, 26084 | I10 | A record has no user's action. In those examined, a conflict's resolution published a save twice. |
| 7 | 10024, 39091 | I10 | A deleted version is republished at a rename's target. |
| 15 | 8777, 9641, 9699 | P2 | A replaced version is shown or flagged, at a rename's target or after a lost index. |
| 2 | 76861, 85506 | P2 | A copy remains after a resolve and a power loss, or after an exclusion. |
| 2 | 39289, 59309 | P5, P6 | A file that has the name of a local conflict copy is not installed. |
| 2 | 31145, 96359 | P5 | In the first, a restored device repeats its move, which undoes a later one. |
| 2 | 61774, 69250 | P3, P4 | A renamed version is lost. The first, one side of a conflict against its delete, is fixed in b5ab1a9. |
| 1 | 84906 | P1 | A wait succeeds although a save is withheld. |
| 1 | 60499 | I12 | An interrupted download does not finish within 3 minutes. |

## Promise checker

Every run converged, and its final reader found every acknowledged version that nobody had displaced.

| Run | Check | Finding |
|---|---|---|
| Long | P4 | Five versions were absent after a sync, for 0.3 to 9 s on the first device that lacked them. Four were shown for a while after their rename or delete. Not traced. |
| Long | P6 | Two waits for an acknowledgement took 180 and 68 s, although 10 servers were reachable. Not explained. |
| Power loss | P4 | A restarted device installed a new file at a moved file's old path, and had the moved file only 10 s later. |
| Power loss, on d24b93f | P4 | A file was renamed, and its old name saved again within 0.1 s. The save arrived 1.6 s before the new name. |
| Lost indexes | P5 | In one of three runs on 7201f4d, a rebuilding device took 65 s to remove six files and 80 s to show a burst. The merge ended after 8 s, but the scan reached one of the files after 31 s, the match after 45 s. Both cores were saturated throughout, about one by the recorder. |
| Lost indexes, an earlier round | | A file was renamed twice, deleted, and revived by an edit. It returned to its first name when an offline device published an edit there. Not fixed. |

## Two fixes from the same search

- A file's rename suspended the paths below it, but woke only its own. They occur when another device has a directory there.
- A scan could overtake the event for `.fletteignore` and publish an ignored file. A reload in the poller did not fix the seed,
  because a wait also scans. The rules are now checked after every batch of reads, at the cost of one `stat`.
