# Open bugs and violations

## Expected failures

In the order of the README's known issues. Scripts are in `regressions/`.

| Bug | Test |
|---|---|
| A burst of saves before a silent outage is detected | `QueuedSaveScenarioTest#burstsOfNewFilesBeforeALostLinkIsDetectedAreKept`; `burst_during_silent_outage.py`, a race |
| An editor that shows no sign of its document | `LocklessEditorScenarioTest#staleSave*` |
| A partial or slow restore | Three in `StalledRestoreScenarioTest` |
| A slow removal of the root | Two in `UnintendedDeleteScenarioTest`; `slow_root_removal.py` |
| A move below an invalid name | `move_published_as_delete.py` |
| A rename and its reversal against a delete | `QueuedDeleteScenarioTest#fileThatIsRenamedAndRenamedBackSurvivesADelete` |
| A disk image with a queue | `disk_image_replays_queue.py` |
| Changes around a lost index | `RecoveryRaceScenarioTest#editBeforeTheRebuildReplacesItsPredecessor`; `lost_index_drops_copy_moved_over_main.py`. A delete without an index has none. |
| A backup with an unpublished rename | `backup_publishes_undone_rename.py` |
| A renamed directory's local mode | `renamed_directories_keep_access.py`, a race |
| A sync wait beside written-off or cut-off servers | None. `RemovedServerScenarioTest` checks the warning. |
| An edit after the restore of a home | `edit_after_restored_backup.py` |
| A republication or a copy's delete against an edit | Three in `ConcurrentRepublicationScenarioTest` |
| An edit that stays at the old name | `RecoveryRaceScenarioTest#renameOutOfAnUnwatchedDirectoryTakesAConcurrentEditAlong`; `rename_against_edit_before_upgrade.py` |
| A file that was ignored during a rebuild | `RecoveryRaceScenarioTest#fileThatWasIgnoredDuringARebuildKeepsItsBaseAfterARestart` |
| Reads from only 3 servers | `rename_with_three_servers.py`; `ServerFaultScenarioTest#holderWithoutAnySpaceServesWithTwoOthersAfterTruncation` |
| A non-blocking open | `nonblocking_open_fails.py`, a race |
| The backlog of a new device | `BacklogDeadlineScenarioTest` |
| A signed commit without write access | `signed_commit_on_read_only_device.py` |
| Repeated starts without free space | `repeated_restart_without_free_space.py` |
| The limit of checkpoints | `checkpoint_limit.py` |

## Simulator, commit 237013b

26 of seeds 1 to 10,000 fail, against 5 on 4e3d4e6, so the fixes have added causes. None has an expected failure yet. Replay them on that commit.

| Count | Seeds | Check | Finding |
|---|---|---|---|
| 12 | 1625, 2393, 3868, 5447, 5598, 5677, 5713, 8551, 8555, 8858, 9457, 9989 | I10 | An edit, or in 9457 a move, has no user's action. Not traced. In an earlier seed, the edit of a conflict copy published its main file again. |
| 7 | 3847, 4263, 4271, 6143, 6320, 8399, 9461 | Race | After `mv D F` against `mv D/a.dwg D/c.dwg`, the file stays in `D`. Probably new: `FollowUps.isLeftBehind` takes a clone's move for the renamer's own, because it compares device names. |
| 4 | 1911, 3989, 6590, 9641 | P2 | A replaced or deleted version is shown, or flagged against its successor. In 1911 a moved file is renamed back over its own edited old path. The others were not traced. |
| 1 | 8013 | P3 | A device has only the conflict copy of a version. Not traced. |
| 1 | 3768 | P5 | Two changes stay queued. Not traced. |
| 1 | 5290 | Rename | A delete precedes its new name. Not traced. |

## Earlier sweeps

The wider checks were kept although they fail, so that the failures stay visible. The causes below were read from traces, and no
fix has confirmed them. Any change of the device's I/O changes which seeds fail: replay them on the named commit.

### Simulator, commit 4e3d4e6

73 of seeds 1 to 100,000 fail, 5 of them among the first 10,000. On 2de3010, with other checks, 15 of 10,000 failed.
[rename-races.md](rename-races.md) has the causes that were removed in between. Only some seeds of each row were examined.

| Count | Examples | Check | Finding |
|---|---|---|---|
| 16 | 2839, 48825, 50246, 67107 | Rename | A delete precedes its new name. The target was unreadable or had no event within 1 s. |
| 3 | 26033, 67593, 89385 | Rename, race | A rename is published as a new file. |
| 18 | 2180, 6590, 9641, 9699, 13836 | P2 | A replaced version is shown or flagged. In 13836, 79309 and 79824 the index is lost before the record of an install is written. |
| 2 | 76861, 85506 | P2 | A copy remains after a resolve and a power loss, or after an exclusion. |
| 7 | 19891, 22444, 26084, 76233 | I10 | An edit has no user's action. A conflict's resolution published a save twice. |
| 7 | 40859, 49774, 50023, 86445 | I10 | A move has no user's action. Three may be the oracle's errors. |
| 5 | 14596, 33750, 36688 | I10 | A deleted version is republished at a rename's target. |
| 4 | 28210, 29219, 81840, 99140 | I10 | The oracle finds no action for a delete, although that device's user had deleted the path 1 to 2 s earlier. |
| 4 | 21570, 23745, 57039, 69250 | P3, P5 | A renamed version is missing, in the first three after a device was cloned. Not explained. |
| 2 | 39289, 59309 | P5, P6 | A file that has the name of a local conflict copy is not installed. |
| 3 | 38252, 54695, 50741 | P6 | A path shows content that no user saved there. In the first two, the user was in the middle of a write to a file with a copy's name, so the oracle is probably wrong. |
| 1 | 84906 | P1 | A save made during a join that outlasts the retention is withheld, and a wait succeeds. |
| 1 | 12334 | | The simulator's `PublicationMonitor` finds no folder key. |

### Promise checker

Every run converged, and its final reader found every acknowledged version that nobody had displaced.

| Run | Check | Finding |
|---|---|---|
| Long | P4 | Five versions were absent after a sync, for 0.3 to 9 s on the first device that lacked them. Four were shown for a while after their rename or delete. Not traced. |
| Long | P6 | Two waits for an acknowledgement took 180 and 68 s, although 10 servers were reachable. Not explained. |
| Power loss | P4 | A restarted device installed a new file at a moved file's old path, and had the moved file only 10 s later. |
| Power loss, on d24b93f | P4 | A file was renamed, and its old name saved again within 0.1 s. The save arrived 1.6 s before the new name. |
| Lost indexes | P5 | In one of three runs on 7201f4d, a rebuilding device took 65 s to remove six files and 80 s to show a burst. The merge ended after 8 s, but the scan reached one of the files after 31 s, the match after 45 s. Both cores were saturated throughout, about one by the recorder. |

### Two fixes from the same search

- A file's rename suspended the paths below it, but woke only its own. They occur when another device has a directory there.
- A scan could overtake the event for `.fletteignore` and publish an ignored file. A reload in the poller did not fix the seed,
  because a wait also scans. The rules are now checked after every batch of reads, at the cost of one `stat`.
