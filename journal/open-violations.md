# Open bugs and violations

## Expected failures

In the order of the README's known issues. Scripts are in `regressions/`.

| Bug | Test |
|---|---|
| A save through a hidden handle | `RetainedFileLimitScenarioTest#*LowDiskSpace` |
| An editor that shows no sign of its document | Three in `LocklessEditorScenarioTest` |
| Opposite choices and a new extension; a kept version of a renamed conflict | `CopyChangeScenarioTest#choiceWhileStoppedSurvives*`, `#copyKeptAfterARenameSurvivesADeleteThatArrives*`. The checkpoint and the directory rename have none. |
| A rename over a renamed file, or in a renamed directory | None for the remaining variants. |
| An offline copy delete; a version at an intermediate name | `ConcurrentRepublicationScenarioTest#offlineCopyDeleteYieldsToAThirdUsersEdit*`. The second has none. |
| A `chmod 600` that stays local or is lost | `QueuedRestrictionScenarioTest#chmodOfACopyAppliesTo*`; `MissedRestrictionScenarioTest#editedFileWithANewExtension*AfterARestart` |
| An interrupted rename, or a replaced directory | None for the remaining variants. |
| A partial or slow restore | Three in `StalledRestoreScenarioTest` |
| A slow removal of the root | Two in `UnintendedDeleteScenarioTest`; `slow_root_removal.py` |
| Changes around a lost index | Two in `UnrecordedChangeScenarioTest`; two in `LostResolutionScenarioTest`; `LostQueueScenarioTest#directoryDeleteDuring*`; `lost_index_deletes_file_renamed_back.py`. The renamed directory, the deleted copy and the cases beyond the retention have none. |
| A deleted file returns | `UndoneDeleteScenarioTest#deleteFollowsTheRename*`. The conflict copy has none. |
| An ignored file after a restore | `UncoveredFileScenarioTest#editAfterARestoreReleasesNothingAfterTheRetention` |
| Local modes after a swap or a late re-creation | Two in `RenamedAccessScenarioTest` |
| A lifted `chmod 600` | `MissedRestrictionScenarioTest#liftThat*` |
| A sync wait beside written-off or cut-off servers | `RemovedServerScenarioTest#syncWaitIncludes*`; `sync_wait_after_added_server.py force` |
| A save against its predecessor | `ExcludedSaveScenarioTest#closedFileOfAnotherType*`; `read_through_outside_hard_link.py`; `UnrecordedChangeScenarioTest#fileThatIsEmptied*`. The checkpoint has none. |
| Excluded files and edits of 0.1.0 at an old name | `LateDirectoryRenameScenarioTest#excludedFilesFollow*`; `rename_against_edit_before_upgrade.py checkpoint` |
| Reads from only 3 servers | `ThreeServersScenarioTest#holdersOfTheContent*` |
| A skipped restore | `RestoreIdentityScenarioTest#*UploadedAgainAndEdited` |
| A non-blocking open | `nonblocking_open_fails.py`, a race |
| Only excluded files under invalid rules; a vanishing directory; delays behind a backlog | None for the remaining variants. |

## Simulator

On a46bd17, 3 of seeds 1 to 10,000 fail. None has an expected failure. On b7462c8, 407 and 9630 failed too (I10). Since then the oracle
knows that a rename over a file deletes it, and accepts the republication of a colleague's renamed file.

| Seeds | Check | Finding |
|---|---|---|
| 378, 1142 | P2, I10 | The index is lost within milliseconds of an install under the device's own unpublished rename. |
| 1655 | P2 | A device shows a version that its clone deleted. No cause is confirmed. |

On 13477fa, 90 of seeds 10,001 to 90,000 fail: 33 P2, 32 I10, 9 of the rename check, 6 P5, 5 P3 (29621, 40343, 59110, 60291, 78091),
2 P4 (24669, 87091), 1 P6, 1 published ignored file (12809) and 1 other. The P3 and P4 seeds and 12809 have fixes; the others were not traced.

Other sweeps left these seeds, none of which has an expected failure. Replay each on its commit.

| Commit | Seeds | Finding |
|---|---|---|
| 269efe9 | 76859 | A livelock. Not traced. |
| 0b523a5 | 90298 | Servers still refuse writes after the grid was full. The product's or the simulator's fault. |
| c6c8367 | 60499 | A 24 MiB upload takes 97 s and stays queued. No cause found. |
| c6c8367 | 60374, 64906 | A substitute, and a delayed copy, are published twice. |
| c6c8367 | 61854, 60728 | A copy stays at the old name after a rename under invalid rules; a false conflict after a clone and a rollback. |
| 7664586 | 59342 | A device moves a colleague's renamed empty directory back. |
| 85e3c59 | 50770 | A renamer publishes an unselected file again after a concurrent delete. Probably the oracle's error. |
| ccf098b | 300248 | Content is published after the restore of a disk image. |
| 142070a | 700159, 700175, 700999, 702126 | A race, a replaced version and two edits without a user's action. Not traced. |
| 774ab7a | 46612, 47969 | A copy's version survives the delete of its whole conflict against a rename. |
| 54f3cec | 604310 | A copy that is deleted at the old name, after its user's rename and delete, returns. |
| d277c59 | 528154, 531320, 532947 | A delete precedes its new name on a full grid. A mover publishes its version again against its successor. |
| ea7faa4 | 26312 | A deleted copy's substitute goes to a main file that a colleague's rename has copied. |

## Promise checker

| Run | Check | Finding |
|---|---|---|
| Long, on 4f978e3 | P4 | [A kept version was lost](bugs/stale-edit-withdraws-second-choice.md) from every device, and [another vanished for a moment](bugs/republished-version-out-of-sight.md). Both are fixed. |
| | P4 | A renamed file was missing behind a backlog. Two deleted files and a deleted conflict copy returned; 55 timings did not reproduce the last. |
| | P4, integrity | Two [deleted versions appeared at other paths](bugs/deleted-version-at-home-path.md). Fixed. |
| | User's action | Three errors of the checker: a copy was deleted at the old path of a moved file. |
| | P5, P6 | 800 of 296,892 deliveries and 9 acknowledgements were late, by up to 149 and 169 s, apart from the lost version. The load average was about 300, and 44 daemons shared one disk. The report names 20 deliveries, and none is on the 6 devices that used memory instead. Not traced further. |
| Long, on 4f978e3, first attempt | | Stopped after 17 minutes for lack of disk space. Its records show the vanishing and the misplaced version, and similar delays. |
| Lost indexes, on 2e99b41 | P5 | A rebuilding device took 66.6 s to remove five files, at a load average of about 70. Not traced. |
| | P2 | A rebuilding device showed a replaced version for 0.4 s, at a path that its user had just deleted. Not traced. |

## Other runs

An independent tester (a model) recorded 1,868 operations under 67 faults on 13477fa. No acknowledged version was missing, but the checker gave
77 reports, most of them untraced. These leads have no script and no confirmed cause:

- A conflict copy is edited and deleted, and the index is lost before the acknowledgement. The file returns.
- After a colleague's rename and a sync wait, a device briefly shows a version that it had replaced.

Another recorded 5,530 operations under 218 faults on f8beba9, and traced the reports. No acknowledged version was missing. Of 270 statements of the manual, 73 held,
12 were broken by bugs that now have a file or a known issue, and 185 were not observable in that record. Its checker accepts the return of a deleted version that was renamed within 60 s
or chosen by another user. Leads of the testers of that commit, without scripts:

- A delete that was made while the daemon was down had no effect, amid a rename over a file and a restored backup. Two replaced versions returned after racing renames and deletes of copies.
- Deletes that were queued shortly before `retire-folder` were undone once; five directed variants kept them.
- One intermediate save that 0.1.0 had queued was missing from the history after the upgrade.
- A daemon exits at its start with `SQLITE_CANTOPEN` on a disk without free inodes.
- `restore --remove-new` does not restore a directory's owner-only mode, keeps an emptied new directory at a file's former name, and skips a hard-linked sibling until it is repeated.
- After `mv E D/T; mv D Q; cp -a Q D` within 1 s, a file got a time from before the move. A backup file stayed readable after a concurrent `chmod 600`.

The same recorder, with seed 11 on b7462c8 and at a load average of 150 to 240, **failed**: 1,060 operations under 38 faults gave 11 versions missing at the end, 7 after a sync,
15 differing trees, 5 unsynced folders, 1 wrong conflict flag and 1 differing `restore --at`. Each of the 11 was a file that its device kept and reported as withheld, in a folder with a retention of 20 s. That is probably
the cost of b7462c8, which withholds the queued saves of an old backup; the five runs on f8beba9 had no such report. The flag and the restore were not traced.

The page's test below failed again on 9cf3209, at a load average of 130 to 190. Its cause is still unknown. At the same time `large_move_publishes_deletes.py` and
`large_delete_stalls_folder.py` timed out while they imported their files; the other 281 `long` scripts passed.

Read from the code by such testers, and not reproduced: `refusedPageKeys` is volatile, so a full server that restarts often may block collection. One reused file name makes a replaced directory count as a saved bundle.

Two tests failed once each at a load average of 150, for unknown reasons. In `undo_revives_rejected_conflict_versions.py`, one server was
unreachable for 60 s. The page's test of an undo that leaves out an earlier delete did not see "restored 150 items"; three repetitions with the command gave that count.

## Earlier sweep, commit 237013b

26 of seeds 1 to 10,000 failed, against 5 on 4e3d4e6, so the fixes had added causes. The table has the first reading; the causes that were
found since have their own files.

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

### Promise checker, on several machines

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
