# Open bugs and violations

One table has every bug and lead that was known on ccf6866, or found since. The sections after it have the sweeps that found them.

| Result | Evidence |
|---|---|
| Open | The README's known issues list it, unless it is a lead. |
| Fixed | The cause of its whole kind is gone, and the test fails without the fix. |
| Undecidable | The test shows two user histories that leave the same evidence and need different outcomes, or that no reachable server has the data. [undecidable-cases.md](undecidable-cases.md) has the argument, and `docs/limits.md` the advice. It is *awaiting refutation* until someone other than its author has tried to refute it. |
| Not reproduced | For leads and old seeds only. The row says what was tried. |

An item's letter is its class, by root cause. The classes are model-labelled, and a lead's class is a guess.

| Class | Root cause |
|---|---|
| A | Renames, choices and `chmod` need content to be published again |
| B | Locations are whole paths |
| C | A lost index is reconstructed from partial logs |
| D | Queued work has several forms, all keyed by path |
| E | Detection: rename or save, open documents, file systems |
| F | Restored backups, removal of the root |
| G | Ignore rules, selection |
| H | History, restore, undo |
| I | Servers, membership, retention, backlogs |
| J | Commands, web page, other |
| U | Not traced |
| V | Found by the [final check](final-check.md) |

## Open bugs

One row for each open bug, with the Open rows of [the items](#items). The fixed ones have their scripts in the groups `ci` and `long`, and their files in [bugs/](bugs).
*Caused* marks a regression by a fix.

| Harm | Bug | Expected failure |
|---|---|---|
| Loss | [A renamed and edited file is absent during its upload if its old name is reused](bugs/exchange-with-edit-hides-version.md); not attempted | `exchange_with_edit_hides_version.py` |
| Loss, caused | [In the mount, a save whose backup keeps the extension replaces an unread version](bugs/mount-backup-with-same-extension-hides-conflict.md); an attempt failed | `mount_backup_with_same_extension_hides_conflict.py` |
| Loss | [The mount forgets that a download is unread](bugs/mount-forgets-unread-download.md); an attempt failed | `mount_forgets_unread_download.py` |
| Loss | [A stop during the capture of a replaced directory makes its files saves](bugs/crash-makes-replaced-directory-a-save.md); an attempt failed | `RecreationTimingScenarioTest#crashAfterTheCapture*`; `crash_makes_replaced_directory_a_save.py`, in the group `race` |
| Loss | [A save over a file in conflict replaces a version that a colleague has renamed](bugs/conflict-makes-recreated-directory-a-save.md): the rest of E5 and E15; two attempts failed. That [the new directory lacks the file](bugs/replacement-in-conflict-removes-renamed-version.md) is caused. | `BundleSaveScenarioTest#fileWhoseConflictCopy*`; `replacement_in_conflict_removes_renamed_version.py` |
| Loss | [A stale save whose lock files existed only during two stops](bugs/deleted-unread-version.md): the rest of U22; an attempt failed. `UndecidableCaseScenarioTest#lockFilesDuringTwoStops*` shows equal evidence, but nobody has tried to refute that. | `DeletedUnreadVersionScenarioTest#staleSaveWhoseLockFiles*` |
| Loss | [An evicted lockless document loses its protection if another file takes its former path](bugs/evicted-document-with-reused-path-overwritten.md); not attempted | `evicted_document_with_reused_path_overwritten.py` |
| Loss | [A loaded lockless document loses its protection if a colleague renames it over another file](bugs/document-renamed-over-another-overwritten.md); not attempted | `document_renamed_over_another_overwritten.py` |
| Loss | [A stale save in place after a stop directly after an install](bugs/crash-in-install-hides-conflict-of-stale-save.md); not attempted | `crash_in_install_hides_conflict_of_stale_save.py`, in the group `race` |
| Loss | [A slow save of a former content in a copied working copy is undone](bugs/slow-save-after-copy-is-undone.md): the rest of [an earlier bug](bugs/save-after-copy-matches-old-version.md); an attempt was undone | `slow_save_after_copy_is_undone.py` |
| Leak | [An undo lifts a file's local rights after a new extension or a delete in a renamed directory](bugs/undo-loses-access-in-renamed-directory.md); not attempted | `undo_loses_access_in_renamed_directory.py` |
| Leak, caused | [`--remove-new` lifts a file's local rights after two nested replacements](bugs/undo-loses-access-in-renamed-directory.md). 5f4f715c keeps them in this history, but not in simpler ones. The commit is not known; not attempted | `remove_new_loses_access_after_nested_replacement.py` |
| Leak | [Under umask 077, an owner-only file that gets a new inode and is at once renamed over another is readable](bugs/umask-rename-exposes-owner-only-file.md), as is one that replaces another by a link or a temporary name; not attempted | `PermissionScenarioTest#replacedFileThatIsRenamedOver*`; `umask_link_exposes_owner_only_file.py` |
| Leak | [A file that was created during a rename returns to the former path of its replaced directory](bugs/replaced-directory-returns-to-former-name.md). It leaks only if the rename led into an owner-only directory. | `RenamedThenReplacedScenarioTest#fileThatWasCreatedDuringTheRename*` |
| Leak | [A file that is created in a withheld directory and moved out during a stop](bugs/saved-file-leaves-withheld-directory.md); an attempt failed | `WithheldEntryScenarioTest#fileThatIsCreatedAndMovedOut*` |
| Leak | [A rule with another device's root of another name](bugs/pasted-rules-and-paths.md); an attempt failed | `WithheldEntryScenarioTest#ruleWithTheRootOfAnotherDevice*` |
| Wrong, caused | [A bundle's save undoes concurrent changes of its files](bugs/bundle-save-undoes-concurrent-changes.md); an attempt was undone | `bundle_save_undoes_concurrent_changes.py`; `BundleSaveScenarioTest#saveUndoesNo*`, `#saveWithoutAFormerFile*`, `#saveInPlace*` |
| Wrong, caused | [The replacement of a renamed directory undoes a concurrent delete](bugs/replaced-directory-undoes-concurrent-delete.md). Its cause stays, since the bug that it fixed needs only one writer and can leak. | `RenamedThenReplacedScenarioTest#deleteThatPrecedesTheRename*`; `replaced_directory_undoes_concurrent_delete.py` |
| Wrong | [Under umask 077, a save through a temporary file makes a shared file owner-only](bugs/umask-save-makes-file-owner-only.md); not attempted | `umask_save_makes_file_owner_only.py` |
| Wrong | [Under umask 077, some renames make a directory owner-only](bugs/umask-rename-makes-directory-owner-only.md); not attempted | `umask_rename_makes_directory_owner_only.py` |
| Wrong | [Absent files stay behind when a directory takes its former parent's name](bugs/absent-files-miss-move-to-parent-name.md); not attempted | `absent_files_miss_move_to_parent_name.py` |
| Wrong | [A delete precedes a new name that has another inode](bugs/delete-precedes-new-inode.md); an attempt was undone | `DeleteOrderScenarioTest#deleteAwaitsANewName*` |
| Wrong | A28: [two deletes against a directory's rename](bugs/two-deletes-against-directory-rename.md) | `three_device_races.py two_deletes_against_directory_rename` |
| Wrong | B1: [a delete against the rename of an implied directory](bugs/delete-against-rename-of-implied-directory.md) | `UndoneDeleteScenarioTest#deleteFollowsTheRename*` |
| Wrong | [A file returns if its directory is deleted while a rename of that is being published](bugs/late-keep-undoes-delete.md) | `UndoneDeleteScenarioTest#deleteOfAPartlyPublishedRename*` |
| Wrong | [A colleague's new file stays in a directory that has replaced another](bugs/replacing-directory-leaves-edits.md) | `ReplacedDirectoryScenarioTest#newFileFollows*` |
| Wrong | [Nested renames with a reused name on a stopped or slow device](bugs/capture-depends-on-its-speed.md); not attempted | `StoppedDevicePropertyScenarioTest#nestedRenamesWithAReusedName*` |
| Wrong | [On a slow device, a colleague's move ends in the successor of a renamed directory](bugs/capture-depends-on-its-speed.md); not traced | `StoppedDevicePropertyScenarioTest#arrivingMoveFollows*` |
| Wrong | V5: [a directory has its earlier name during a join](bugs/join-shows-earlier-directory-name.md) | `CatchUpScenarioTest#newDeviceNeverShows*` |
| Wrong | [The save of a loaded lockless document misses a colleague's rename](bugs/lockless-save-misses-remote-rename.md) | `lockless_save_misses_remote_rename.py` |
| Wrong | [A lockless save conflicts with the version that it was made from](bugs/lockless-save-keeps-loaded-version.md) | `lockless_save_keeps_loaded_version.py` |
| Wrong, caused | [After renames and a restart, the save of an evicted document conflicts with its loaded version](bugs/evicted-document-conflicts-with-loaded-version.md); not attempted. Its cause stays, since it fixed a loss. | `evicted_document_conflicts_with_loaded_version.py` |
| Wrong | [A second hard link makes a claimed file writable](bugs/hard-link-lifts-claim-protection.md); an attempt was undone | `hard_link_lifts_claim_protection.py` |
| Wrong | [A copy of a claimed file stays read-only if it overwrites a file, or is edited at once](bugs/claimed-file-copied-over-existing-file.md); an attempt was undone | `claimed_file_copied_over_existing_file.py`, also with `--edited` |
| Wrong, caused | [A copy of a claimed file that is renamed in a new directory stays read-only](bugs/touched-copy-of-claimed-file-stays-read-only.md) | `touched_copy_of_claimed_file_stays_read_only.py` |
| Wrong, caused | [A copy of a claimed file that looks like a user's `chmod` stays read-only](bugs/copy-of-claimed-file-stays-read-only.md) | `copy_of_claimed_file_stays_read_only.py --late-mode` |
| Wrong | [A user's `chmod` of a copy that has the original's time is missed](bugs/claim-lifts-read-only-of-new-file.md) | `claim_lifts_chmod_of_copy.py --kept-time` |
| Wrong, caused | ["Save As" after a stop conflicts needlessly](bugs/deleted-unread-version.md) | `DeletedUnreadVersionScenarioTest#saveAsOver*` |
| Wrong | [Without change times, a save conflicts needlessly after a crash inside an install and a reboot](bugs/recovered-install-forgets-moved-stale-save.md); not attempted | `DeletedUnreadVersionScenarioTest#rebootWithoutChangeTimes*` |
| Wrong | U72: [a deleted empty directory returns after a lost index and journal](bugs/collected-empty-directory-returns.md) | `CollectedVersionScenarioTest#emptyDirectoryWhoseDelete*` |
| Wrong, caused | [Deletes of most top-level entries return after a lost index](bugs/start-over-empties-folder.md), since they look like a reset | `EmptiedRootScenarioTest#deletesOfMost*`; 14 [seeds](#simulator) |
| Wrong | [A file that replaces a directory and is deleted within 1 s returns](bugs/deleted-file-that-replaced-directory-returns.md) | None: [not reproduced](tree-model.md#attempts-at-the-remaining-returns) in 42 scenarios |
| Wrong | Without inode numbers and exact birth times, [a moved empty directory is taken for a new sibling](bugs/empty-directory-taken-for-sibling.md). Without that guess, no rename of an empty directory would be a move there. | `ReplacedDirectoryScenarioTest#emptyDirectoryIsNotTaken*` |
| Wrong | [Without inode numbers, a directory with only new files looks recreated](bugs/directory-with-only-new-files-looks-recreated.md); not attempted | `ReplacedDirectoryScenarioTest#directoryWithOnlyNewFiles*` |
| Wrong | The rest of U36: [a reload and a save just before a power loss give a conflict with the replaced version](bugs/unrecorded-install-taken-for-save.md) | `DeletedUnreadVersionScenarioTest#saveAfterAReload*` |
| Wrong | U29: [a rename keeps the version before an uncaptured save](bugs/rename-keeps-overwritten-version.md) | `UncapturedSaveScenarioTest#renameKeepsNoVersion*` |
| Wrong | U32, U33, U35: [a file is missing or has an earlier name while a rename races](bugs/racing-rename-shows-earlier-name.md) | None: [not reproduced](tree-model.md#attempts-at-the-remaining-returns) |
| Wrong | [A device that is catching up shows an overwritten version after racing renames](bugs/kept-version-conflicts-with-predecessor.md): the rest of U20 | `TreeModelTest#keptVersionStillConflicts*` |
| Wrong | [The simulator's open seeds](#simulator). The worst is 6118530 of 5f4f715c (P1). In 4100454 on ed65a3c9, a file is renamed over a main file whose version a colleague has kept concurrently, and P2 reports that version; the rule allows it, and the oracle was not traced. | `SimulationTest#openSeed*` |
| Wrong | [A copied root gives an uncaptured rename both names](bugs/recoveries-in-sequence.md) | `CopiedRootWithoutIndexScenarioTest#renameThatAnInvalidRule*` |
| Wrong | [An upgrade from ccf68664 without `state/` undoes part of the queue](bugs/lost-index-at-upgrade-revives-deleted-entries.md); not attempted | `lost_index_at_upgrade_revives_deleted_entries.py` |
| Wrong | [A copied home keeps a lifted permission of a changed file](bugs/copied-home-keeps-lifted-mode-of-changed-file.md); an attempt failed | `copied_home_keeps_lifted_mode_of_changed_file.py` |
| Wrong | [A restored home keeps a restriction that it had queued](bugs/copied-home-misses-colleagues-chmod.md) | `RecoveryPropertyScenarioTest#restrictionThatTheBackup*`; its seed 1068 |
| Wrong, caused | [A restored home gives a later fetched file the mode of an evicted version](bugs/restored-home-reapplies-evicted-mode.md); not attempted. Its cause stays, since it fixed a leak. | `restored_home_reapplies_evicted_mode.py` |
| Wrong | [The save of an evicted file before a copied home's rebuild ends conflicts with its base](bugs/copied-home-forgets-evicted-files.md) | `CopiedEvictionScenarioTest#saveBeforeTheFirstStartReplaces*` |
| Wrong | [An old backup repeats a rename that a colleague has undone](bugs/backup-repeats-uncaptured-rename.md) | `UncapturedBackupScenarioTest#renameThatWasUndone*` |
| Wrong | [An edit after the restore of a backup with an uncaptured rename conflicts with its base](bugs/edit-after-uncaptured-backup-invents-conflict.md) | `edit_after_uncaptured_backup_invents_conflict.py` |
| Wrong | [A restored home publishes a renamed directory's old name](bugs/restored-home-revives-held-directory.md); not attempted | `restored_home_revives_held_directory.py` |
| Wrong | [An edit in a restored home has the time of the rebuild](bugs/restored-home-misdates-edit.md); not attempted | `restored_home_misdates_edit.py` |
| Wrong, caused | [On Linux, a reloaded document's save by a rename in a second stop conflicts](bugs/deleted-unread-version.md); not attempted | `DeletedUnreadVersionScenarioTest#reloadedSaveDuringASecondStop*` |
| Wrong | [The former steps for a lost grid publish a claim's mode](bugs/new-grid-publishes-claim-mode.md) | `new_grid_publishes_claim_mode.py --without-leave` |
| Wrong | [Several restored servers vouch for each other if every other holder is down or wiped](bugs/restored-server-vouches-with-wiped-peer.md): the rest of that bug. They look like restarted ones. | `RecoveryTest#severalRolledBackServers*` |
| Wrong | [A long queue on a slow uplink waives the site limit](bugs/long-uplink-queue-waives-site-limit.md); an attempt failed | `long_uplink_queue_waives_site_limit.py`, in the group `race` |
| Wrong | [A restore of a renamed directory revives a deleted file whose former path was reused](bugs/reused-home-path-revives-deleted-file.md). A fix passes the scenario, but has had no other test and is not applied. | `MassUndoScopeScenarioTest#undoOmitsAnUnticked*`; `mass_undo_exceeds_preview_after_second_rename.py`, in the group `race` |
| Wrong | [A restore duplicates a file whose directory replaced another and was then renamed](bugs/restore-duplicates-file-of-replacing-directory.md); not attempted | `RestoreIdentityScenarioTest#restoreAfterAQuickReplacement*` |
| Wrong | [A restore during a claim makes a read-only version writable](bugs/restore-during-claim-lifts-read-only.md); not attempted | `restore_during_claim_lifts_read_only.py` |
| Wrong | [A bundle that is saved in the mount loses its pin](bugs/mount-bundle-save-loses-pin.md); an attempt failed | `mount_bundle_save_loses_pin.py` |
| Wrong, caused | [The mount refuses to delete a renamed, unread file while the rules are invalid](bugs/mount-delete-waits-for-invalid-rule.md) | `mount_delete_waits_for_invalid_rule.py` |
| Wrong, caused | ["Undo delete" lists a restored file that was edited and then renamed with its directory](bugs/mass-undo-exceeds-its-preview.md) | None |
| Wrong | [A command can miss a server that it has just enrolled](bugs/slow-disk-hides-approved-server.md), and says so | None; the setup of `merge_sends_unchecked_change.py` repeats it |
| Wrong | [`--remove-new` leaves a selection at the later path, and the pin of an owner-only directory, an exchanged file or a twice exchanged directory](bugs/remove-new-loses-pin-of-renamed-directory.md); two attempts failed | `RestoredSourceScenarioTest#selectionFollows`, `#pinFollowsAn*`, `#pinFollowsASecond*` |
| Wrong | [A restore does not list an implied directory that it skips](bugs/restore-omits-skipped-implied-directory.md); not attempted | `RestoreIdentityScenarioTest#listsAnImpliedDirectory*` |
| Hang | [Queued rules without any readable copy hold new files for good](bugs/queued-rules-wait-for-their-download.md); not attempted | `QueuedRuleScenarioTest#uploadedRulesWithoutASpooledCopy*` |
| Hang | U31: [a busy device is minutes behind](bugs/backlog-misses-deadline.md); not attempted | `busy_device_misses_deadline.py`, in the group `race` |
| Hang | [Changes wait for a saturated disk](bugs/backlog-misses-deadline.md); not attempted | `saturated_disk_misses_deadline.py`, in the group `race` |
| Hang, caused | [A delete during a rebuild can exceed 60 s](bugs/timeouts-decide-the-order.md) | `SlowRebuildScenarioTest#deleteIsPublished*` |
| Hang | [On a lossy downlink of 4 KiB/s, a connection is closed as stalled](bugs/slow-downlink-closes-connection.md), in 2 of 4 runs. All files arrive; not traced | `import_on_slow_downlink.py --check-stalls`, in the group `race` |
| Hang | [Collection waits for a writer](bugs/collection-waits-for-writer.md); a fix needs a protocol change | `collection_waits_for_writer.py` |

Leads, which are not confirmed:

- The [short plans](promise-checker.md#the-short-plans-on-a0919bb1) and the [last recorded runs](final-check.md#on-1fc69cf4) have reports that are not traced into the code.
- `burst_during_silent_outage.py` failed once on b1cc50a5, at a load average of 180 and a low priority: 21 saves that were overwritten 4 s later are not in the history.
- After an open directory is exchanged with an owner-only one, `restore --remove-new` leaves the open one's files owner-only.
- The soak profiles `office` (seed 7103), `renames` (7102) and `harsh` (7101) ran on overloaded cores and lost no acknowledged version. The history lacked 14 saves that were overwritten 4 to 18 s later.
- The soak profiles ran two epochs each on the seeds 9401 to 9403 of 5f4f715c, and lost no acknowledged version. About half of their 26 reports are not traced, among them these:
  - After a restart, an overwritten version briefly showed under a colleague's new name.
  - Opposite moves left a directory at its grandparent.
  - A save that was overwritten after 3.3 s is not in the history.
- By reading, without inode numbers and exact birth times, [a read can still overtake the event of a recreated directory](bugs/read-overtakes-recreated-directory.md). Its files would then replace those of a concurrent rename.
- Not reproduced in 5 simulated variants: [a working copy beside a newer index loses its queued renames and deletes](recovery-journal.md).
- `large_move_publishes_deletes.py` did not have its 223,620 queued operations acknowledged within its 300 s on 5f4f715c, at a load average of 150 and a low priority.
- After a lost index and journal, a stale save of a lockless document replaced an unread version. Seen once.
- After the same loss, the save of a locked document conflicted with an unrelated file, in a directory that a colleague had renamed and created again. The renamed directory lacked the document. Seen once.
- A stale save replaced an unread version whose document's lock file first appeared after the install. Seen once.
- A save that stayed open for 13 s is not in the history. Its device lost index and journal 5 s later, before any acknowledgement. Seen once.
- Offline, a save that left a locked document's name vacant for over 1 s missed a colleague's rename, and the replaced version stayed. Seen once.
- Online, a vacancy of 2.3 s under a lock file was published as a delete, so a concurrently kept predecessor stayed as a false conflict. Seen once.
- In the same run, a replaced version was shown once as a conflict copy.
- A version that had been replaced four times was live again after concurrent deletes of conflict copies and a rebuild. Seen once; 84 directed variants passed.
- A colleague's `chmod 600` and then `chmod 644` lifts a local mode 0640.
- `rm -r P; mv N P` within 1 s publishes the open mode of `N` for the owner-only `P`, about 1 s before the deletes of its files. Seen only in a scenario's log.
- By reading, [the restore of a repeated rotation of three or more files](bugs/second-exchange-restore-loses-access.md) lifts their local rights.
- Renaming two hard links of one file misdirects concurrent edits.
- An empty directory returned after it had replaced a file and was renamed twice offline. Seen once; 76 retries passed.
- An exchange of two directories moved only the fetched files. Seen once, and in 0 of 69 repeats.
- An edit between an interrupted `folder leave` and a new join conflicted. Seen once.
- `cp -a` in place of a removed symbolic link left mode 0700. Seen once.
- A file that was renamed over another during a `flette free` became executable. Seen once.
- A read-only file that is moved over a claimed one becomes writable.
- By reading, a plain `backup run` ignores the later loss of a repaired volume.
- A passphrase that was typed in a Latin-1 terminal does not decrypt when it is read from a UTF-8 file.
- `flette free` counts open or hard-linked files as freed.
- One mass delete had no notice.
- By reading, ["Undo delete" takes a copy with an old modification time for a returned file](bugs/mass-undo-exceeds-its-preview.md), in a directory that was created again and renamed.
- "Undo delete" lists a restored and renamed file as missing if its modification time is in the future: 139 files were listed, and 133 restored. Nothing was overwritten. It extends [a cost of d297d3bb](bugs/mass-undo-exceeds-its-preview.md), and has no script.
- After an open directory is exchanged with an owner-only one, `restore --remove-new` leaves the open one's files owner-only.
- By reading, a stop between the merge of a revived directory's rename and its install [leaves its pin behind](bugs/pin-of-revived-directory-misses-rename.md).
- By reading, an unchanged repeat of a grant in another administrator home may drop an offline change of that grant, with the usual warning.
- After a copy and an upgrade from ccf68664, a queued `chmod` stayed local in 6 of 60 cases.
- `CatchUp.awaitOwnRecords` never retries a failed search. Not reproduced: with all servers paused for 3 to 30 s, no search failed in 5 simulated variants.
- In the mount, a log rotation makes a conflict copy.
- In the mount, `mv` and then `rm` of an unread file take 1.4 s.
- With files on demand, a dry run missed the skip of an absent, edited conflict copy. It was not reproduced.
- After three directories had rotated their names and `restore --remove-new` had reverted that, the pin of `Cur` stayed at `Old`.
- A wait timed out on a read-only device with queued renames.

## Items

*Loss*: a version leaves the working copies, or never arrives, although no user removed it. *Leak*: an ignored file is published. *Access*: rights
are widened. *Wrong*: another wrong tree or answer. *Stall*: a delay beyond 60 s, or unbounded work. *Text*: a misleading command or page. *Lead*: no
confirmed cause. Scripts are in `regressions/`.

| Item | Harm | Outcome | Test | Result |
|---|---|---|---|---|
| A1 | Loss | Two users choose different versions of a conflict, and one changes the extension. The other's version vanishes. | `CopyChangeScenarioTest#choiceWhileStoppedSurvives*`, `tree-outcomes.txt` | Fixed: [tree model](tree-model.md) |
| A2 | Loss | The kept version of a renamed conflict vanishes against a delete of the whole conflict. | `CopyChangeScenarioTest#copyKeptAfterARenameSurvivesADeleteThatArrives*`, `tree-outcomes.txt` | Fixed: [tree model](tree-model.md) |
| A3 | Loss | A rename of over 1,024 entries is interrupted, and loses files to a concurrent delete until the renamer returns. | `DirectoryRenameRaceTest#interruptedRename*`; `RefutedCaseScenarioTest#partlyCommittedRename*` | [Undecidable](undecidable-cases.md#directory-renames-against-deletes), [upheld](undecidable-cases.md#second-review) |
| A4 | Wrong | An offline delete of a conflict copy brings back the kept version beside its edit. | `ConcurrentRepublicationScenarioTest#offlineCopyDeleteYieldsToAThirdUsersEdit*`, `tree-outcomes.txt` | Fixed: [tree model](tree-model.md) |
| A5 | Wrong | A version that is renamed out of a conflict, and then over another file, also stays at the intermediate name. | `CompoundRenameScenarioTest#copyThatIsRenamedTwice*` | Not reproduced. The report has no seed, script or steps, so it is a lead. 184 fixed timings pass, also on ccf6866, and so did 300 random ones with crashes, lost indexes, isolation and concurrent changes. If the renamed file was the main one, the conflict's *other* version follows it and stays at the intermediate name. That is intended, and may be what was seen. |
| A6 | Wrong | A deleted conflict copy returns after two concurrent renames or `chmod`s. | `tree-outcomes.txt` | Fixed: [tree model](tree-model.md) |
| A7 | Access | A `chmod 600` of a conflict's version stays local if another device has kept that version or changed its mode. | `QueuedRestrictionScenarioTest#chmodOfACopyAppliesTo*`, `tree-outcomes.txt` | Fixed: [tree model](tree-model.md) |
| A8 | Access | A `chmod 600` stays local if a colleague renames another file over that file. | `CompoundRenameScenarioTest#concurrentRestrictionOfEitherName*` | Fixed: [the tree model](tree-model.md) |
| A9 | Access | A `chmod 600` is lost against an edit with a new extension and a restart or, for a conflict copy, against a new extension. | `MissedRestrictionScenarioTest#editedFileWithANewExtension*AfterARestart`; `CompoundRenameScenarioTest#concurrentRestrictionFollowsACopy*` | Fixed: [the tree model](tree-model.md) |
| A10 | Wrong | A `chmod 600` that a colleague lifted with an edit stays after a restart or a checkpoint. | `MissedRestrictionScenarioTest#liftThat*` | Fixed: [tree model](tree-model.md) |
| A11 | Wrong | An edit conflicts with its predecessor after two users removed the same version of a conflict. | `tree-outcomes.txt` | Fixed: [tree model](tree-model.md) |
| A12 | Wrong | An edit that release 0.1.0 saved stays at the old name of a concurrently renamed file, and its predecessor at the new one. | `rename_against_edit_before_upgrade.py`; `LegacyRecordsTest#editInFormat1*` | [Fixed](bugs/rename-against-edit-before-upgrade.md), also after a restart. With a checkpoint it is [undecidable](undecidable-cases.md#renames), [upheld](undecidable-cases.md#second-review). |
| A13 | Wrong | A deleted conflict copy returns after a colleague's directory rename. Deleting it again gives a lasting false conflict. | `RejectedVersionScenarioTest#copyThatIsDeletedDuring*` | Fixed: [capture](capture.md) |
| A14 | Wrong | While a copy's delete settles, a colleague's edit appears as a conflict with its predecessor. | `RejectedVersionScenarioTest#editIsNotShownBeside*` | Fixed: [capture](capture.md) |
| A15 | Wrong | After an absence beyond the retention, an offline rename revives a conflict copy that a colleague deleted. | `RejectedVersionScenarioTest#offlineRenameRevives*` | Fixed: [capture](capture.md) |
| A16 | Lead | Amid directory moves, a colleague deleted a version's conflict copy, and its author edited it 1.1 s later. It returned beside its successor on six devices. | `RejectedVersionScenarioTest#versionWhoseCopyWasDeleted*` | Not reproduced: [capture](capture.md) |
| A17 | Lead | A laptop returned with offline saves of two versions of a conflict, and showed a version that it had replaced as a copy. | `RejectedVersionScenarioTest#offlineSavesOfBoth*` | Fixed: [capture](capture.md) |
| A18 | Lead | Two replaced versions returned after racing renames and deletes of copies. | `RejectedVersionScenarioTest#replacedVersionsStayAbsent*` | Not reproduced in five simulated timings of two renames against an edit and the delete of a copy, or in 24 random races of those on three real devices (edcc76df, gaps of 0 to 1.1 s, the editors' disks polled for their replaced versions). The original history was not replayed. |
| A19 | Lead | After a colleague's rename and a sync wait, a device briefly showed a version that it had replaced. | `RejectedVersionScenarioTest#replacedVersionsStayAbsent*` | Not reproduced in five simulated timings of two renames against an edit and the delete of a copy, or in 24 random races of those on three real devices (edcc76df, gaps of 0 to 1.1 s, the editors' disks polled for their replaced versions). The original history was not replayed. |
| A20 | Lead | A backup file stayed readable after a concurrent `chmod 600`. | `CompoundRenameScenarioTest#concurrentRestrictionOfEitherName*` | Fixed: [a save names its source](bugs/backup-over-backup-misses-restriction.md) |
| A21 | Stall | After a resolved conflict, each directory rename delays an edit by another 30 s. | `RejectedVersionScenarioTest#renamesOfAResolved*` | Fixed: [capture](capture.md) |
| A22 | Wrong | A rename that release 0.1.0 had queued is published as a new file and a delete, so the history has one save under both names. `ccf68664` published a move. | `upgrade_publishes_queued_saves_twice.py` | Fixed: [the migration pairs both names](bugs/old-queued-rename-is-a-new-file.md) |
| A23 | Loss | An earlier release published both a rename and a concurrent delete, and the renaming device merges the delete only after its upgrade. The file is then only in the history. | `rename_against_delete_before_upgrade.py`, also with `late` and `retention` | [The file is withheld](bugs/collected-rename-at-upgrade.md), as `checkpoint` shows, also after a stop during that catch-up (`stop_during_upgraded_catch_up_discards_rename.py`). |
| A24 | Access | After `chmod 600` and a new extension, a concurrent edit or another new extension is readable. | `MissedRestrictionScenarioTest#restrictionBeforeANewExtension*` | Fixed: [a delete keeps the restriction](bugs/delete-removes-restriction.md) |
| A25 | Access | A `chmod 600` misses a file with a new extension that is installed before the `chmod` is captured. | `MissedRestrictionScenarioTest#restrictionOnAPausedDevice*` | Fixed: [change times](bugs/delayed-chmod-detaches-new-file.md) |
| A26 | Access | After a `chmod 600` of a conflict copy, a main file with queued changes stays readable on its author. | `MissedRestrictionScenarioTest#restrictionOfACopyIsInstalled*` | Fixed: [the row keeps its mode](bugs/row-records-uninstalled-restriction.md) |
| A27 | Access | After `chmod 600`, a save or rename, and a delete, a colleague's edit that is concurrent with all three is readable. | `tree-outcomes.txt`; `CaptureTest#deleteLeaves*` | Fixed: [only a `chmod` replaces a restriction](bugs/delete-removes-restriction.md) |
| A28 | Wrong | One user deletes a directory, a second renames it and a third deletes a file in it, published in that order. The file survives. | `DirectoryRenameRaceTest#secondDelete*`; `three_device_races.py two_deletes_against_directory_rename` | Open: its test is expected to fail. [An attempt failed](tree-model.md#attempts-at-the-remaining-returns). |
| A29 | Access | ccf6866 has published a `chmod 600`, and another device has queued a new extension or a rename over a file. After the upgrade the file has both names, and the new one is readable. A queued delete is undone. If the `chmod` was the queued change, there is one name, which is readable. | `races_at_upgrade.py`; `MissedRestrictionScenarioTest#delayedSave*` | [Fixed](bugs/races-at-upgrade.md) |
| A30 | Lead | A file stayed readable after three concurrent changes: `chmod 600`, a rename of its directory, and its rename over another file. | `CompoundRenameScenarioTest#restrictionFollowsARenameOverAFile*` | Not reproduced: all 6 orders of publication, with 4 kinds of target. The fix of A25 probably covers it. |
| A31 | Access | A file with a new extension stays readable if it arrives while its source's `chmod 600` settles, and the source changes again before its capture or has no change time. | `MissedRestrictionScenarioTest#restrictionOfAFileThatChangesAgain*` | Fixed: [the install examines the source](bugs/delayed-chmod-detaches-new-file.md) |
| B1 | Wrong | A deleted file returns if a colleague renames its directory, and that directory once survived a delete. | `UndoneDeleteScenarioTest#deleteFollowsTheRename*`; `DirectoryRenameRaceTest#deleteOfAnImplied*` | Open: its test is expected to fail. [An attempt failed](tree-model.md#attempts-at-the-remaining-returns). |
| B2 | Wrong | A file that is renamed over another stays at the old path if a colleague renames its directory and reuses the name. | `tree-outcomes.txt` | Fixed: [tree model](tree-model.md) |
| B3 | Wrong | A directory that survived a delete vanishes with its last file. | `tree-outcomes.txt` | Fixed: [tree model](tree-model.md) |
| B4 | Wrong | After a directory's rename against its delete, the files return under the old name for under 0.4 s. | `DirectoryRenameRaceTest#survivingFilesNever*` | Fixed: [a guarded KEEP of the directory](bugs/surviving-files-under-old-name.md). The cause is inferred; the promise checker's run was not traced. |
| B5 | Wrong | While the delete of a renamed directory arrives, a device moves files back to its earlier name for a moment (P4). A second, concurrent delete briefly brings the directory back. | `deleted_directory_shows_earlier_name.py`; `DeleteOrderScenarioTest#renamedDirectory*` | Fixed: [KEEPs were collected too early](bugs/deleted-directory-has-earlier-name.md), and [the second delete saved the directory](bugs/second-delete-saves-the-directory.md) |
| C1 | Wrong | A file that is deleted or renamed while the index is missing returns. | `UnrecordedChangeScenarioTest#deleteWhileTheIndexIsMissing*` | Fixed: [one journal](recovery-journal.md) |
| C2 | Wrong | A file that arrived within 50 ms of the index's loss (150 ms with a power loss) returns or appears twice. | `UnrecordedChangeScenarioTest#collectedVersionThatArrived*` | Fixed: [one journal](recovery-journal.md) |
| C3 | Wrong | A directory that is renamed while the index is missing keeps both names. | `RecoveryJournalScenarioTest#directoryThatIsRenamed*` | Fixed: [one journal](recovery-journal.md) |
| C4 | Wrong | After a lost index, a queued delete of a conflict's main file is undone if the copy or that version was edited. | Two in `LostResolutionScenarioTest` | Fixed: [one journal](recovery-journal.md) |
| C5 | Wrong | A directory that is deleted before the rebuild reaches the servers returns. | `LostQueueScenarioTest#directoryDeleteAfter*` | Fixed: [one journal](recovery-journal.md) |
| C6 | Wrong | After a lost index, a file that a queued rename overwrote returns. | `LostQueueScenarioTest#indexLoss*`; `lost_index_deletes_file_renamed_back.py` | Fixed: [one journal](recovery-journal.md) |
| C7 | Wrong | After a lost index, a deleted conflict copy returns. | `LostResolutionScenarioTest#indexLoss*` | Fixed: [one journal](recovery-journal.md) |
| C8 | Wrong | After a lost index and an absence beyond the retention, a renamed version that a colleague replaced or deleted returns. | `CollectedQueueScenarioTest#recoveredRename*` | Fixed: [one journal](recovery-journal.md) |
| C9 | Loss | After a lost index, a rename over a file replaces that file although a colleague has renamed it. | `LostQueueScenarioTest#indexLoss*` | Fixed: [one journal](recovery-journal.md) |
| C10 | Wrong | A file that is emptied, or cut to a multiple of 512 bytes, while the index is missing conflicts with its predecessor. | `UnrecordedChangeScenarioTest#fileThatIsEmptied*` | Fixed: [one journal](recovery-journal.md) |
| C11 | Loss | Copying a home to a new disk after an absence beyond the retention withholds its offline saves. No conflict is flagged, and both waits exit with 0. | `CollectedQueueScenarioTest#copied*` | Fixed: [evidence instead of times](bugs/saves-withheld-without-evidence.md) |
| C12 | Lead | A conflict copy was edited and deleted, and the index was lost before the acknowledgement. The file returned. | `LostResolutionScenarioTest#indexLoss*` | Fixed: [one journal](recovery-journal.md) |
| C13 | Wrong | Index and journal are lost under an unpublished directory rename. A conflict copy in that directory does not get the new name. | `LostJournalRenameScenarioTest#conflictExists*`; the oracle's exemption is deleted | Fixed: [the copy is published with its owner](bugs/rebuild-without-journal-splits-rename.md) |
| E1 | Loss | A save through a hidden handle to a replaced file is lost once such files exceed a tenth of the free space, or 250,000. | `RetainedFileLimitScenarioTest#*LowDiskSpace`, `#rebootFrees*`, `#macKeepsAFile*`, `#handleOfAnotherMachine*`; `LinuxDescriptorsTest`; never run on macOS or a network drive | [Fixed](bugs/network-drive-destroys-open-file.md) |
| E2 | Loss | An application that shows no sign of an open document saves over a colleague's version with no conflict. | `StaleSaveScenarioTest`; `UndecidableCaseScenarioTest#staleSave*`, `#preview*`; never run on macOS or Windows | [Fixed](bugs/stale-save-without-access-times.md) without access times. Other types and previews are [undecidable](undecidable-cases.md). |
| E3 | Loss | So does one whose save leaves the name vacant for over 30 s. | `UndecidableCaseScenarioTest#longVacancy*` | [Fixed](bugs/deleted-unread-version.md) |
| E4 | Loss | So does, except on Linux, one whose save drops its lock file for over 2 s. | `StaleSaveScenarioTest`; `UndecidableCaseScenarioTest#longGap*`; never run on macOS or Windows | [Fixed](bugs/stale-save-without-access-times.md) |
| E5 | Loss | A rename over a file that a colleague renames replaces it if the source is unpublished or has another extension. | `UndecidableCaseScenarioTest#renameOverAFile*`; `RefutedCaseScenarioTest#renameOfAColleaguesFile*` | Fixed if the source was complete over 1 s earlier: [record](bugs/replacement-removes-renamed-version.md). A newer one is [undecidable](undecidable-cases.md#renames): it equals every atomic save. |
| E6 | Loss | Without inode numbers and events, a renamed directory that is replaced at once loses files to a concurrent delete. | `ReplacedDirectoryScenarioTest#birthTimeReveals*`; `UndecidableCaseScenarioTest#recreatedDirectoryEqualsAnEmptied*` | Fixed: [record](bugs/replacement-removes-renamed-version.md) |
| E7 | Access | Local modes such as 0750 stay with the names if a colleague swaps two directories, or replaces an entry by a rename, within 1 s. | `RenamedAccessScenarioTest`: `#directoryThatReplacesADeletedOne*`, `#*ExchangedAtOnce*`, `#fileThatIsRenamedOver*` | Fixed: [the new node names its sources](bugs/overwriting-rename-loses-local-rights.md) |
| E8 | Access | A file that is deleted, and created again over 30 s later, gets the rights of a new file. | `RenamedAccessScenarioTest#fileThatIsCreatedAgain*`; `recreated_tree_keeps_access.py` | Fixed: [templates without a timeout](bugs/recreated-file-loses-access.md) |
| E9 | Wrong | A lockless document that was loaded through a hard link outside the folder conflicts with its predecessor. | `read_through_outside_hard_link.py` | [Undecidable](undecidable-cases.md#documents), [upheld](undecidable-cases.md#review) |
| E10 | Wrong | On Linux, opening a synced file for writing with `O_NONBLOCK` can give `EAGAIN`. | `writer_probe_needs_lease.py` | [Undecidable](undecidable-cases.md#the-writer-probe), [upheld](undecidable-cases.md#review) |
| E11 | Wrong | An install clears the setgid bit of a read-only directory. | `read_only_directory_loses_setgid.py` | Fixed: [cause](bugs/temporary-write-access-cleared-setgid.md) |
| E12 | Access | On macOS, a replaced file loses its inherited ACL entries. Read from the code. | Two in `MacFileSystemOnLinuxTest`; never run on macOS | Fixed: [cause](bugs/macos-inherited-acl.md) |
| E13 | Stall | At the inotify watch limit, each save rescans every unwatched directory. | `RetryCostScenarioTest#saveAtTheWatchLimit*` | Fixed: [cause](bugs/watch-limit-rescans.md) |
| E14 | Lead | After `mv E D/T; mv D Q; cp -a Q D` within 1 s, a file got a time from before the move. | `CompoundRenameScenarioTest#copyOfAMovedTree*` | Not reproduced: pauses of 0, 20 and 300 ms, online and offline, on the tree model. |
| E15 | Loss | One reused file name makes a replaced directory count as a saved bundle. A concurrently renamed directory then loses its files. | `ReplacedDirectoryScenarioTest#directoryThatLacks*`; `UndecidableCaseScenarioTest#recreatedDirectoryWithAllFormerNames*` | Fixed: [record](bugs/replacement-removes-renamed-version.md) |
| E16 | Loss | A conflict copy that is renamed over another file replaces that file although a colleague has renamed it. | `CompoundRenameScenarioTest#copyThatIsRenamedOverARenamed*` | Fixed: [the tree model](tree-model.md) |
| E17 | Stall | Where handles are hidden, replaced and deleted files fill the disk until a reboot, and downloads stop. Caused by the fix of E1. | `RetainedFileLimitScenarioTest#macKeeps*`; never run on macOS or a network drive | Fixed: [a new listing proves a file closed](bugs/hidden-handle-after-many-installs.md). A local file that another user may have open still waits for a reboot. |
| E18 | Wrong | Deleted files return if equal files have got each other's inode numbers. | `RenameCandidatesTest` | Fixed: [cause](bugs/reused-inode-counted-as-rename.md) |
| E19 | Wrong | If two directories are exchanged within 1 s, a conflict copy in one becomes an ordinary file. The conflict is no longer flagged, and a concurrent edit of that version appears beside it. | `ExchangedDirectoryScenarioTest` | [Fixed](bugs/moved-copy-left-its-conflict.md), with seed 4362 of 11c5e953 |
| F1 | Loss | Files that are restored without `.flette` are published as edits. | `UndecidableCaseScenarioTest#restoreWithout*` | [Undecidable](undecidable-cases.md#restores), [upheld](undecidable-cases.md#review) |
| F2 | Loss | A restore with `--delete-before` publishes its deletes. | `UndecidableCaseScenarioTest#restoreThatDeletes*` | [Undecidable](undecidable-cases.md#restores), [upheld](undecidable-cases.md#review) |
| F3 | Loss | A slow restore into a running folder publishes its files, possibly half-written. | `UndecidableCaseScenarioTest#stalledRestore*` | [Undecidable](undecidable-cases.md#restores), [upheld](undecidable-cases.md#review) |
| F4 | Loss | Removing the root at up to 100 files in 30 s deletes those files elsewhere. | `UndecidableCaseScenarioTest#slowRemoval*` | [Undecidable](undecidable-cases.md#restores), [upheld](undecidable-cases.md#review) |
| F5 | Wrong | A directory that is renamed between a restore and the daemon's start can keep both names. | `UnrecordedRenameScenarioTest#oldName*`, `#newDirectory*`, `#queuedChanges*`, `#powerLoss*`; `UndecidableCaseScenarioTest#renameAndRewrite*` | [Fixed](bugs/rebuild-forgets-directories.md) with queued changes, a restart, or a new directory at the old name. [Undecidable](undecidable-cases.md#restores) if most files changed, [upheld](undecidable-cases.md#second-review). Fixed if the new directory reuses a subdirectory's name. [Undecidable](undecidable-cases.md#restores) if it reuses a file's path (`#renameAndReuse*`), [upheld](undecidable-cases.md#third-review). |
| F6 | Wrong | A backup that is older than the retention publishes its queued saves again if it is restored without modification times, and otherwise withholds saves that were never published. | `CollectedQueueScenarioTest#oldBackup*` | Fixed: [evidence instead of times](bugs/saves-withheld-without-evidence.md) |
| F7 | Loss | After the restore of an old backup, a new file with an old modification time is withheld, and a wait exits with 0. | `CollectedQueueScenarioTest#oldBackup*` | Fixed: [evidence instead of times](bugs/saves-withheld-without-evidence.md) |
| F8 | Wrong | A restore that keeps birth times, as Robocopy's does, is not recognized. Read from the code. | Two in `RootEvidenceTest`; never run on Windows | Fixed: [cause](bugs/copy-kept-birth-time.md) |
| F9 | Lead | A delete that was made while the daemon was down had no effect, amid a rename over a file and a restored backup. | `UndecidableCaseScenarioTest#deleteAfterARestore*` | [Undecidable](undecidable-cases.md#restores): a delete between a restore and the start equals a partial restore, [upheld](undecidable-cases.md#second-review). The original run was not replayed. |
| F10 | Wrong | A save during the offline rebuild after a restored backup conflicts with its predecessor. It did not on ccf6866. | `ChangeDuringRebuildScenarioTest#offlineSaves*` | Fixed: [the change waits for its base](bugs/change-before-the-match.md) |
| F11 | Wrong | A file that is deleted during such a rebuild returns, and a renamed one gets both names. | `ChangeDuringRebuildScenarioTest#offlineDelete*`, `#offlineRename*`; `LostQueueScenarioTest#changeAfter*` | Fixed: [the change waits for its base](bugs/change-before-the-match.md) |
| F12 | Wrong | A restored home that merges a checkpoint publishes its queued changes again. Old saves conflict with their successors, and a deleted file returns. The script passes on ccf6866. | `restored_home_repeats_queue.py`, which passes with `control` | Fixed: [compared with checkpoints too](recovery-journal.md#wrong-guesses) |
| F13 | Access | A chmod during the offline rebuild of a copied home is never published. | `ChangeDuringRebuildScenarioTest#offlineRestriction*` | [Fixed](bugs/chmod-before-the-match.md) for a restriction that follows the first scan. Not repeated on real processes. |
| F14 | Wrong | On real processes, 4 s after a copied home starts with its servers stopped: `rm -r A` is undone, `mv A Z` and `mv f.txt f.bak` keep both names, and `mv j f` conflicts. | `ChangeDuringRebuildScenarioTest#offlineChangeVacates*`, `#changes*` | Fixed: [the first listing is stored](bugs/change-before-the-first-scan.md). A delete that precedes it, or races with a restore in place, is F9, [upheld](undecidable-cases.md#third-review). |
| G1 | Leak | Ignore rules with an absolute path, an invisible character or another tool's prefix match nothing, and their files are published. | `PathFilterTest` | Fixed: [pasted text](bugs/pasted-rules-and-paths.md) |
| G2 | Leak | A colleague restores or deletes `.fletteignore`, and then edits it. A device that is absent beyond the retention publishes a file that the earlier rules ignored. | `UncoveredFileScenarioTest#editAfterARestoreReleasesNothingAfterTheRetention` | Fixed: [a collected history proves no edit](bugs/restore-hidden-by-merge-order.md) |
| G3 | Wrong | Outside the selection, a save conflicts with its predecessor if the file was closed between them. | `UndecidableCaseScenarioTest#secondSave*` | [Undecidable](undecidable-cases.md#documents), [upheld](undecidable-cases.md#review) |
| G4 | Access | Excluded files stay under a renamed directory's old name if that gets the same file names within 1 s. They lose its owner-only mode. | `UndecidableCaseScenarioTest#renameWithAReusedName*`; `RefutedCaseScenarioTest#excludedFileStaysRestricted*` | Fixed: [the restriction stays](bugs/replacing-directory-lifts-restriction.md). The path is [undecidable](undecidable-cases.md#renames), [upheld](undecidable-cases.md#review). |
| G5 | Wrong | A directory of only excluded files stays at its old name if it is renamed under invalid rules, offline or without inode numbers. | `InvalidRuleRenameScenarioTest#directoryWithOnlyExcludedFilesMoves*` | Fixed: [the delete waits for the new name](bugs/empty-directory-renamed-under-invalid-rules.md) |
| G6 | Wrong | A published file that was ignored during a rebuild stays outdated if its rule ends during an absence beyond the retention. The sync wait succeeds. It did not on ccf6866. | `ChangeDuringRebuildScenarioTest#publishedFile*`, `#endedRule*` | Fixed: [compared with its record](bugs/published-file-withheld-after-rebuild.md) |
| H1 | Wrong | A restore skips, as another file, one that an earlier restore brought back after a failed commit, if it was edited since. | `RestoreIdentityScenarioTest#replacesARestoredFile*` | Fixed: [a restore names its version](bugs/restore-skips-uploaded-restoration.md) |
| H2 | Text | After a restore has removed ransomware's files, other devices advise undoing that. After a partial undo, they still offer all of it. | `RestoreOutcomeScenarioTest#filesThatARestoreRemoves*`; `MassDeleteScenarioTest#undoOmits*` | Fixed: [cause](bugs/restore-looked-like-mass-delete.md), [partial undo](bugs/undo-offered-what-it-would-not-do.md) |
| H3 | Text | "Undo delete" in a directory that is not synced here restores 0 files, and leaves a warning that the page cannot clear. | "an undo offers to sync a directory" in `page.test.js` | Fixed: [cause](bugs/undo-offered-what-it-would-not-do.md) |
| H4 | Text | "Restore" refuses the earlier version of a file that was deleted and exported again. A directory restore duplicates moved files without a preview, and the page accepts a future time. | Two in `RestoreOutcomeScenarioTest`; `page.test.js` | Fixed: [cause](bugs/restore-misjudged-present-file.md), [page](bugs/undo-offered-what-it-would-not-do.md) |
| H5 | Lead | `restore --remove-new` does not restore a directory's owner-only mode, keeps an emptied new directory at a file's former name, and skips a hard-linked sibling until it is repeated. | `RestoreIdentityScenarioTest#restoresTheRestriction*`, `#restoresAFileWhoseName*`; `restore_of_hard_links.py` | Fixed: [three causes](bugs/complete-restore-leaves-differences.md) |
| H6 | Lead | One `restore --at` differed from the recorded tree, on b7462c8. It did not recur in 11 snapshots on ccf6866. | None | Not reproduced: only those 11 snapshots were tried. |
| H7 | Lead | One intermediate save that 0.1.0 had queued was missing from the history after the upgrade. | `queued_saves_before_upgrade.py` | Not reproduced: 12 offline saves, 3 s apart, are all in the history. |
| H8 | Wrong | `restore --output` skips a version of a conflict, and exits with 1, if an edited copy has the name that it gives that version. | `output_collides_with_edited_copy.py` | Fixed: [another name for the copy](bugs/restored-copy-collides-with-edited-copy.md) |
| H9 | Wrong | ccf6866 has published one rename of a directory, and another device has queued a second. After the upgrade the second target remains as an empty directory, and `restore --remove-new` keeps it. Two queued renames end correctly. | `races_at_upgrade.py` | [Fixed](bugs/races-at-upgrade.md) |
| H10 | Loss | A device gives a file a new extension, and a colleague uses the old name. The undo removes the renamed file, and restores nothing. | `DeviceUndoScenarioTest#reportsAFormerName*` | Fixed: [paired by content](bugs/undo-splits-a-rename.md) |
| H11 | Access | An undo lifts a `chmod 600` that followed the device's new extension, or its rename over a file. | `DeviceUndoScenarioTest`: `#liftsNoLater*`, `#interruptedUndo*` | Fixed: [paired by content](bugs/undo-splits-a-rename.md). |
| H12 | Wrong | The undo of an edit reverts a colleague's later `chmod +x`. | `DeviceUndoScenarioTest#keepsPermissions*` | Fixed: [the present link](bugs/undo-reverts-later-chmod.md) |
| H13 | Access | An undo returns a file to a readable directory, if its owner-only one has since been deleted by a colleague, renamed with its name reused, or replaced at once by the device. | `DeviceUndoScenarioTest`: `#directoryThatAColleagueDeleted*`, `#fileReturnsToIts*` | Fixed: [it reads all devices' links](bugs/undo-knows-only-own-links.md). |
| H14 | Wrong | `backup restore` of an archived folder omits the changes between the last run and the archive, and exits with 0. | `OffsiteBackupTest` | Fixed: [cause](bugs/backup-restore-ignored-archive.md) |
| H15 | Wrong | With the home of a backup device that has no daemon, `backup verify` and `restore` lack the folders' keys. | `OffsiteBackupTest` | Fixed: [cause](bugs/backup-run-discarded-membership.md) |
| H16 | Wrong | `backup verify` does not report a folder whose whole directory is missing from the backup. | `OffsiteBackupScenarioTest#reportsAFolderWhose*` | Fixed: [summaries](bugs/lost-backup-volume-leaves-no-record.md) |
| H17 | Text | `backup verify` calls a lost volume repaired, and exits with 0, although the tree of that run can no longer be restored. After a first run on a full disk, `verify` and `restore` suspect the key. | `OffsiteBackupScenarioTest#lostVolumeWith*`, `#firstRunOnAFullDisk*` | Fixed: [summaries](bugs/lost-backup-volume-leaves-no-record.md) |
| H18 | Wrong | `flette changes` lists a deleted file under each former name, and a file that survived a delete as deleted. | `ChangeListingScenarioTest` | [Fixed](bugs/changes-rows-by-path.md) |
| I1 | Wrong | `wait --until synced` omits, with a warning, the saves that only written-off servers hold. | `RemovedServerScenarioTest#syncWaitIncludes*` | Fixed: [the wait fails](bugs/sync-wait-omits-written-off-servers.md) |
| I2 | Wrong | It misses the newest saves in a cut-off site if a server was added elsewhere with `--force`, `--offline` or `--replace`. | `CutOffServersScenarioTest` | [Undecidable](undecidable-cases.md#servers), [upheld](undecidable-cases.md#review) |
| I3 | Wrong | With only 3 servers reachable, a file has its old name if it was renamed while they were down. | `ThreeServersScenarioTest#holdersOfTheContent*` | [Undecidable](undecidable-cases.md#servers), [upheld](undecidable-cases.md#review) |
| I4 | Stall | A new, far-behind or rebuilding device, or one whose disk an import saturates, takes over 60 s to show an older import or to remove deleted files. | `BacklogDeadlineScenarioTest` | [Fixed for deletes behind an import](bugs/backlog-misses-deadline.md). Names that exceed the link are [undecidable, upheld](undecidable-cases.md#second-review). Fixed at 4 KiB/s (`import_on_slow_downlink.py`). Fixed for the hashing of a rebuild. Open for a saturated disk. |
| I5 | Stall | A new file at a renamed file's old name waits for such a backlog. The renamed file is missing if its rename stays unreadable for 30 s. | `InstallOrderScenarioTest#renamedFileAndItsSuccessor*` | Fixed: [an incoming copy](bugs/renamed-file-missing-behind-backlog.md) |
| I6 | Stall | When 30,000 unreadable files become readable, an unrelated save is missing after 200 s. | `RetryCostScenarioTest#filesThatHaveFailed*` | Fixed: [cause](bugs/failed-files-uploaded-alone.md) |
| I7 | Stall | A version that cannot be installed is downloaded again every 15 s. | `RetryCostScenarioTest#versionThatCannotBeInstalled*` | Fixed: [cause](bugs/failed-install-repeats-download.md) |
| I8 | Lead | Under load, a new grid with 10 of 23 servers up did not acknowledge its first save within 120 s, in 1 of 4 runs. | `EmptyJoinScenarioTest#fileThatTheFirstScanFinds*` | Fixed: [cause](bugs/first-scan-held-a-new-save.md) |
| I9 | Lead | One server was unreachable for 60 s, once, at a load average of 150. | `undo_revives_rejected_conflict_versions.py` | Open. One more run passed, at a load average of 85. |
| I10 | Lead | `refusedPageKeys` is volatile, so a full server that restarts often may block collection. Read from the code. | `FailingServerTest#restartsOfAFullServer*` | Fixed: [stored tasks count at the start](bugs/full-holder-after-truncation.md) |
| I11 | Lead | Deletes that were queued shortly before `retire-folder` were undone once. Five directed variants kept them. | `AccessLapseScenarioTest#deleteThatIsStillSettling*` | Fixed: [a settling delete](bugs/settling-delete-at-retirement.md) |
| I12 | Stall | While one server is `full`, another one can stop donating, and the phase stays `MOVING`. It stayed at 70% beside 19 to 33% for 3 minutes, and continued 25 s after the full disk was enlarged. | `RebalanceTest#substituteForAFullServer*` | [Fixed](bugs/substitute-stops-donating.md) |
| J1 | Wrong | A root in quotes or with `$HOME` is taken literally. A no-break space in a folder's name gives "not shared". | `DeviceSettingsTest`, `PastedNameScenarioTest` | Fixed: [pasted text](bugs/pasted-rules-and-paths.md) |
| J2 | Wrong | The folder index loses its SQLite lock, so another client unlinks its WAL. | `SqliteStoreTest#readingTheBirthTime*` | Fixed: [cause](bugs/birth-time-released-index-lock.md) |
| J3 | Wrong | The start-up cache runs old classes after a jar changes. | `InstallationTest#startUpCacheRuns*` | Fixed: [cause](bugs/start-up-cache-ran-old-classes.md) |
| J4 | Text | `--include FILE` downloads its whole directory. A retired folder is reported as "not shared" or unreachable. A join into an empty directory shows queued changes. A full disk shows "0 problems" in `admin devices`. Incompatible builds all report `0.1.0`. | Three in `StatusAccuracyScenarioTest`; `EmptyJoinScenarioTest`; `InstallationTest#sourceArchiveReportsItsCommit` | Fixed: [include](bugs/include-of-a-file.md), [retirement](bugs/retired-folder-reported-as-unshared.md), [join](bugs/stale-listing-queued-installs.md), [full disk](bugs/full-disk-was-no-problem.md) |
| J5 | Text | With 2 of 12 servers down, the page is green although one more failure stops all saving. A resumed upload shows eight times its rate. | `StatusAccuracyScenarioTest#rateOfAResumedUpload*`; `page.test.js` | Fixed: [servers](bugs/page-ignored-spare-servers.md), [rate](bugs/rate-counted-reused-bytes.md) |
| J6 | Lead | The page's test of an undo fails under load. | `RestoreOutcomeScenarioTest#directoryDeleteDoesNotTakeTheTime*` | Fixed: [cause](bugs/directory-delete-took-childs-time.md) |
| J7 | Lead | A daemon exits at its start with `SQLITE_CANTOPEN` on a disk without free inodes. | `start_without_free_inodes.py` | Fixed: [no inodes count as no space](bugs/no-free-inodes.md) |
| J8 | Wrong | A new directory that `flette discard` has removed returns empty, and is published later. | `DiscardScenarioTest#removedDirectory*` | [Fixed](bugs/discarded-directory-installed-again.md) |
| U1 | Lead | Simulator seeds 378, 1142 and 1655 on a46bd17. | `SeedHistoryScenarioTest` | Not reproduced: each was [replayed](#seeds-of-commits-before-the-tree-model), and its reduced history passes. |
| U2 | Lead | Simulator seeds 813274, 813841, 814548, 818319, 813382 and 818795 on ccf6866. | `SeedHistoryScenarioTest` | Not reproduced: each was [replayed](#seeds-of-commits-before-the-tree-model), and its reduced history passes. |
| U3 | Lead | The untraced seeds of older commits. | `SeedHistoryScenarioTest` | Not reproduced: 34 were [replayed](#seeds-of-commits-before-the-tree-model), and the scenarios of their causes pass; 528154 has none. 178 were not, most of which have no recorded number. |
| U4 | Lead | Versions that were briefly absent or shown too long, and deleted files that returned, in the promise checker's runs. | [One machine](#promise-checker), [several](#promise-checker-on-several-machines) | Open as U29, U32 and U33; U26 is fixed. The original records were not replayed. A new report of this kind is B5. The 24 races of A18 showed no replaced version. |
| U5 | Lead | Late deliveries and acknowledgements in those runs, under load. | The same | Open as U31; U25 and U27 are fixed. |
| U6 | Lead | The independent recorders' untraced reports. | [Other runs](#other-runs) | Not reproduced; the original records were not replayed. On edcc76df, 96 random histories on three real devices (online, paused, SIGKILL, lost `state/`) lost no version, and ended with equal trees. They found E19. In one, a file was at two paths after an exchange of two files, a lost index and a colleague's rename of its directory; that was not traced. |
| U7 | Lead | Simulator seed 5389 on 867e405f: a cloned device publishes an ATTRIBUTE without a user's action. | `PublicationOracleTest#waitCoversNoAction*` | Fixed: [the oracle's error](bugs/publication-oracle-missed-actions.md) |
| U8 | Lead | Seed 2548 on 867e405f: a wait completed while both halves of a rename waited for each other. | `SeedHistoryScenarioTest` | Not reproduced: [replayed](#seeds-of-commits-before-the-tree-model). A path that waits for another delays no `flette wait` itself, so the omission needs a deadlock, and this one is fixed. |
| U9 | Lead | Seed 1903 on 867e405f: the delete of a conflict copy published no KEEP, so opposite choices left one version. | `ClockStepScenarioTest#oppositeChoices*` | Fixed: [no clock decides a choice](bugs/choice-depended-on-the-clock.md) |
| U10 | Lead | Seed 1548 on 867e405f: a directory that replaces a moved file publishes that file's delete before its new name. | `ReplacedDirectoryScenarioTest#directoryAtTheNameOfAMovedFile*` | Fixed: [three missing waits](bugs/delete-overtakes-new-name.md) |
| U11 | Lead | Seeds 617 and 2946 on 867e405f: a file ends under the old name of a renamed directory. In 617 the renamer deleted the directory without having that file; in 2946 the rename was captured as one move per file. | [Simulator](#simulator) | Fixed: [2946](bugs/replaced-directory-without-inodes.md), [617](bugs/unseen-file-returns-to-old-directory.md) |
| U12 | Lead | Read from the code: the migration drops a pending republication of an empty directory; a mass-delete notice may outlast a directory's second rename; a restore of over 150,000 paths ignores a conflict's peers on other pages; a lost segment of an earlier release repeats its saves but not its deletes; the queue accepts a chain beyond the path limits, which the codec then refuses. | `rename_against_delete_before_upgrade.py`; `MassDeleteScenarioTest#noticeEndsIf*`; `DirectoryRenameRaceTest#saveBelowMerged*` | The first, second and fifth are fixed: [1](bugs/old-rename-has-no-keep.md), [2](bugs/notice-outlasts-second-rename.md), [5](bugs/chain-beyond-path-limits.md). So is [the third](bugs/paged-restore-misplaces-files.md). The fourth is not reproduced: in `lost_prepared_segment.py upgrade`, the checkpoint that replaces the lost segment carries the delete, so a fix was written and dropped. |
| U13 | Lead | `join --dry-run` failed in 1 of 3 runs with "the folder cannot be read completely". | `resolve_destroys_withheld_file.py` | Not reproduced in one run since the preview repeats a read whose listed segment the servers have collected. No test forces that race. |
| U14 | Lead | A restored home rebuilt its index endlessly, because its journal's snapshot lacked a chain. That journal decodes since the fix, but the restore was not repeated. | `ChangeDuringRebuildScenarioTest#rebuildEnds*` | Not reproduced: 6 timings of a delete against a snapshot, each followed by a rebuild. They were not run without the fix of 867e405f. |
| U15 | Lead | The other failing seeds of 039b8d41. The worst are 7427 and 3991. | [Simulator](#simulator) | Fixed, in the product or the oracle |
| U16 | Lead | 38 untraced seeds of the I10, rename and race checks, on seven commits from c805e981 to bcdcfc28. | `SeedHistoryScenarioTest` | [Each was replayed on its commit](untraced-rename-seeds.md). Ten still failed in later sweeps, and that file names them. The others are not reproduced. Fixed: [an ignore rule withdrew an overwriting SAVE but not its REMOVE](bugs/ignored-overwrite-deletes-target.md) (edcc76df 63502; `IgnoredOverwriteScenarioTest`); a delayed save at a renamed directory's old name followed it (11c5e953 7109; `InvalidRuleRenameScenarioTest`). |
| U17 | Lead | Seed 46185 on 8dc5638d: a clone renames a file that its twin deletes. A checkpoint shows the twin's records, so `ForgottenOperations` withdraws the KEEP as collected, and the file is lost. | `CollectedRenameScenarioTest` | Fixed: [the file is withheld](bugs/withdrawn-rename-loses-last-copy.md) |
| U18 | Wrong | Seeds 4841, 7253, 56544, 59055, 64399 and 64629 of U16: a delete precedes its new name, or a leftover directory is published. | `DeleteOrderScenarioTest` | Fixed: [the order of an action](bugs/overwritten-version-goes-before-its-successor.md), [an unscanned directory](bugs/unscanned-successor-hides-new-name.md), [a restart](bugs/restart-forgets-queued-new-name.md), [the leftover](bugs/action-publishes-leftover-directory.md) |
| U19 | Wrong | Seeds 5176 and 7109 on 676cb364: a colleague's new file does not follow a directory's rename, or follows the wrong one. | `ReplacedDirectoryScenarioTest#*WithoutARecordedInode`, `#birthTimePairs*` | [Fixed](bugs/directory-without-recorded-inode.md) |
| U20 | Wrong | Seed 2664 on 676cb364: a device that has merged a KEEP of version 12 and the SAVE of its predecessor 10, but not 12's own SAVE, shows 10 as a conflict copy. The KEEP was sealed without the segment's context, so it does not replace 10. | `TreeModelTest#versionHasNoConflict*`; the expected failure `#keptVersionStillConflicts*` | [Fixed](bugs/kept-version-conflicts-with-predecessor.md) for a file at the KEEP's path. Open if a second rename or a second file is involved. [An attempt failed](tree-model.md#attempts-at-the-remaining-returns). |
| U21 | Loss | A privileged save to a replaced file is lost: on macOS between the last `stat` and the `delete`, and on NFS after the delete. | `RetainedFileLimitScenarioTest#macKeepsASave*`; `UnlinkProbeTest`; `MacFileSystemOnLinuxTest#*IsPutBack`; never run on macOS or NFS | Fixed: [a hard link or a descriptor keeps the file](bugs/hidden-handle-after-many-installs.md) |
| U22 | Loss | Beside E2 and E4: a document's first lock file comes and goes while the daemon is stopped; a save by replacement follows a rename before that is captured; a reboot precedes the capture. | `StaleSaveScenarioTest#staleSave*`; `UndecidableCaseScenarioTest#*DuringAStop*` | [Fixed](bugs/deleted-unread-version.md), except across two stops |
| U23 | Wrong | Seeds 243, 1508, 4409, 5206, 6141 and 6877 on 1802e179: a replaced version is shown, or flagged against its successor (P2). | `UnobservedSavesTest`; `UndecidableCaseScenarioTest#saveUnderALockFile*` | Fixed: [the oracle lacked an undecidable case](bugs/oracle-rejects-conflict-after-a-stop.md) |
| U24 | Loss | Under Wine the daemon's own read changes a document's access time, and so passes for the editor's reload. Real Windows was not run. | `HostFileSystemContract#hardLinkShows*` and `WindowsFileSystemTest#ownRead*`, under Wine | [Fixed](bugs/own-read-under-wine.md) |
| U25 | Stall | In the long plan on f2541bbd, with real power loss, 11 of 20 devices crashed with a `StackOverflowError`, 2 ran out of heap and 5 filled their disks. Deliveries were up to 20 minutes late, and no device finished. | `FolderIndexTest#arrivalOfAMissingDot*` | Fixed: the recursion, and [the pending sets](bugs/pending-sets-rewritten-per-gap.md). [promise-checker.md](promise-checker.md#the-long-plan-with-real-power-loss) traces the other reports. |
| U26 | Wrong | In the same run, a renamed file was briefly at neither name, on devices that were catching up. A new file had taken its old name. | `InstallOrderScenarioTest#renamedVersionsOutlast*` | Fixed: [copies and moved nodes wait too](bugs/departed-file-removed-with-its-directory.md) |
| U27 | Stall | In the second long run on separate machines, six devices stayed up to 15 minutes behind after a power loss of all 20. | `CausalDeliveryTest#stallChecks*`, `EventLoopTest#deferredBacklogEnds*` | [Three causes](bugs/busy-device-never-catches-up.md) are fixed, and all devices finished the next run. U31 has what remains. |
| U28 | Wrong | The history listed a kept version of a checkpoint under a generated name. | `PathChangeTest` | Fixed: [the KEEP's path](bugs/history-shows-generated-home-path.md) |
| U29 | Wrong | A user renames a file or its directory, or deletes its conflict copy, before its last save is captured, as on a full disk or after a restart. That action keeps the version before the save. If colleagues have deleted it, it returns until the save follows: 0.4 to 22 s in the checker's reports. | `UncapturedSaveScenarioTest`, an expected failure | Open. [An attempt failed](bugs/rename-keeps-overwritten-version.md). |
| U30 | Lead | In the plan with two wipes, at a load average of 100, a device published KEEPs of three conflict copies after a save by two renames. It had probably captured the 13 ms between them as a delete. The final trees were right. | None | Open. The next run had no report, and no change addresses it. |
| U31 | Stall | In the long plan, a device with 2 cores, up to 300,000 files and 19 busy colleagues can take minutes to catch up after an outage, and to have its own changes acknowledged. | [The runs](promise-checker.md#the-long-plan-with-real-power-loss) | Open. The machines lost up to a third of their CPU time to other tenants. Of a late device's event loop, 25 to 31% still plans paths, mostly conflicts. The plan with power losses also had late imports. |
| U32 | Wrong | Third long run: a directory was renamed, and an older version of one of its files returned at the old name. Two devices installed that before the move, so the newer version was at neither name for 0.5 s. | None; one report | Open |
| U33 | Wrong | Third long run: a delete undid the renames of a file and its directory. Three devices showed the deleted content under the file's first name for 0.4 s, before a concurrent edit replaced it. `MoveView.isDeletedWithRename` should prevent that move. The plan with lost indexes showed it again on d659c3eb, without a directory's rename. | None; two cases | Open. [Directed scenarios](tree-model.md#attempts-at-the-remaining-returns) did not reproduce it. |
| U34 | Wrong | The history lists an expired version of a renamed file once more, under its renamer's name. | `HistoryLookupScenarioTest#renameFromBeforeTheRetention*` | Fixed: [cause](bugs/history-shows-generated-home-path.md) |
| U35 | Wrong | Fourth long run: a file and its directory were renamed, and the directory was deleted. A device that was behind saved the file under its new name. That save appeared on every device under the file's earlier name. | None; one case | Open. Why the save lacked the rename's link is not traced. [Directed scenarios](tree-model.md#attempts-at-the-remaining-returns) did not reproduce it. |
| U36 | Wrong | Fourth long run: a version arrived just before a power loss. After the restart, a save of the open document replaced it on disk, but was published as a conflict with it. | `LockGapScenarioTest#saveAfterAPowerLoss*` | [Fixed](bugs/unrecorded-install-taken-for-save.md) for a save after the restart. Open for one just before the power loss. |
| U40 | Wrong | Seed 29950 on 2d053e98, and 21267 and 70600 on d659c3eb: `mv D F`, a colleague's concurrent `mkdir D/new`, and `rm -r F` on a third device. A surviving edit of `F/new/file` ends in `D/new`, because only the nearest descendant names an implied directory. In 37440 on d659c3eb, an action below that implied directory has saved it under the earlier name before the edit arrives. In 88721, a concurrent SAVE of the directory probably outlives its delete, with the earlier name. | `UndoneDeleteScenarioTest#editBelowAnEarlierSubdirectory*` | [Fixed](bugs/edit-ends-under-former-directory-name.md) for the first sequence. 37440 and 88721 were not replayed. |
| U41 | Wrong | Seed 32115: a directory is deleted within the clock tick of its install, and a new one gets its inode and birth time. | `ReplacedDirectoryScenarioTest#directoryThatIsDeletedAtItsArrival*` | Fixed for ticks of up to 10 ms: [record](bugs/directory-reuses-birth-time.md) |
| U42 | Loss | Seed 300233: a restore destroys the queued save of `mv draft final`, and both files are deleted. | `IgnoredOverwriteScenarioTest#overwrittenFileStaysIfARestore*` | [Fixed](bugs/destroyed-save-deletes-its-sources.md) |
| U44 | Stall | A save that follows 2 MiB of new files in its directory waits for the whole of an earlier import. | `ImportScenarioTest#smallBurst*` | [Fixed](bugs/small-burst-waits-for-import.md) |
| U45 | Wrong | Seed 30001 on 2d053e98: a new file whose event is late stays in a renamed directory whose name a colleague has used again. | `RenameIdentityScenarioTest#fileWithALateEvent*` | Fixed: [installs wait for the capture](bugs/install-overtakes-capture.md) |
| U46 | Wrong | Seed 55063 on d4de4b3c: while `mv d r29` settles, a colleague's `mv d r23` is installed as a copy, and the power fails. The rows of `d` are then duplicates, so `r29` is published as new files beside `r23`. | `RenameIdentityScenarioTest#settlingRename*` | [Fixed](bugs/half-moved-directory-taken-for-duplicate.md) |
| U70 | Wrong | Seed 66413 of U16: the same, but all files of the directory are installed elsewhere as copies. The rename is then that of a leftover, and publishes them again. | `RenameIdentityScenarioTest#settlingRenameSurvivesTheInstallOfAll*` | Fixed: [installs wait for the capture](bugs/install-overtakes-capture.md) |
| U71 | Wrong | Seed 19141 on d659c3eb: during a rebuild, a matched file is renamed over an unmatched one, and the power fails. The delete waits for the search of the history, but not for the capture of the new name, and is published first. | `SlowCaptureScenarioTest#deleteInARebuildWaitsForTheCapture*` | Fixed: [record](bugs/timeouts-decide-the-order.md) |
| U72 | Wrong | Seed 99516 on d659c3eb: a device without inode numbers crashes before it has removed a deleted empty directory, and loses its index. The rebuild publishes the directory as a new one. Why it was not matched was not traced. | `CollectedVersionScenarioTest#emptyDirectoryWhoseDelete*` | [Open](bugs/collected-empty-directory-returns.md) |
| U47 | Wrong | Seed 51259 on d4de4b3c: a `touch` of a large file whose save waits publishes its bytes twice. | `ReplacedDirectoryScenarioTest#touchOfALargeFile*` | [Fixed](bugs/touch-publishes-delayed-copy.md) |
| U60 | Wrong | Seed 77855 on d67ab647: a restored home has a queued save that was since published, deleted and collected. It is published again if the log supplies the device's latest dot before the checkpoint does, because `ForgottenSaves.findForgottenDot` then takes that dot for known. That is likely whenever the device has saved within the retention. | `CollectedQueueScenarioTest#backupWithholdsCollectedSavesAfterARecent*` | [Fixed](bugs/forgotten-saves-without-segments.md) |
| U61 | Wrong | Seed 5233 on d659c3eb: `D/e` is a directory in conflict with a file. Within 1 s, `mv D F`, `mv F/e G` and a new file `D/e` take the conflict copy from `F` back to `D`, where it conflicts with the new file. | `ReplacedDirectoryScenarioTest#copyBesideADirectory*` | [Fixed](bugs/reused-name-hides-rename.md) |
| U62 | Leak | Seed 37940 on d659c3eb: the read of a new `.fletteignore` fails, and is repeated only after 5 s or at that file's capture. A file that it covers gets a delayed copy. Both files are deleted before the next read, and the copy is published, and then its delete. | `QueuedRuleScenarioTest#fileIsNotPublishedIf*` | [Fixed](bugs/delayed-copy-under-unread-rules.md) |
| O1 | Wrong | With files on demand, a restore or an undo skipped every absent path. An exchange of two directories, or a new directory with the fetched names, left absent files behind. A pin did not follow an exchange. | `OnDemandScenarioTest` | [Fixed](on-demand.md#what-a-tester-found) |
| O2 | Wrong | After an exchange of two partly fetched directories, two absent files with one name are a conflict until both moves are merged: 10 to 20 ms in the simulator. If neither directory has a fetched file, the exchange is not published. | `OnDemandScenarioTest#exchangeOfAbsentFiles*` | [Fixed](bugs/exchanged-directory-loses-identity.md) |
| V1 | Wrong | A joining device creates a directory for a new save, and its user renames that at once. The files keep the old name on all devices, and the new name is an empty directory. | `rename_during_join.py` | Fixed: [the install records the inode](bugs/directory-without-recorded-inode.md). It failed in 12 of 12 tries before, and passed in 7 of 7 since. |
| V2 | Wrong | A file that a colleague has claimed is replaced with its mode kept, within 1 s of its directory's rename or in the same stop. It is then read-only everywhere, also after the release. | `claim_after_directory_rename.py save` | Fixed: the list of protected files follows the index's renames. |
| V3 | Wrong | After an exchange of two directories within 1 s, a claim stays at its path, and so protects the other directory's file. | `claim_after_directory_rename.py exchange` | [Fixed](bugs/exchanged-directory-loses-identity.md) |
| V4 | Wrong | `flette changes` listed a renamed and then deleted file under each former name, and called a file that had survived its delete deleted. | `recorded_run.py` | Fixed: [final check](final-check.md) |
| V5 | Wrong | A joining device showed a directory under its present name, and then also under the older name of a checkpoint. A file that its user had moved into it did not follow a colleague's rename, so the directory had two names on all devices. | `CatchUpScenarioTest#newDeviceNeverShows*` | [Open](bugs/join-shows-earlier-directory-name.md). The moved file was seen once, on a build without the fix of V1, and is not reproduced. |
| V6 | Wrong | With the daemon stopped, a file is moved out of a directory, which is then renamed. A colleague's edit stays in that directory, and its predecessor is at the file's new path, with no conflict (P2). | `move_out_of_renamed_directory.py` | [Fixed](bugs/move-out-of-renamed-directory.md) |

## Simulator

Any change of a device's I/O changes which seeds fail, so replay a seed on its own commit. An expected failure is a scenario of a seed's kind. Where there is none, `SimulationTest#openSeed*` has the seed itself; if that starts to pass, find another seed of its kind.

| Commit | Seeds | Failed | Of those, P1 to P6 |
|---|---|---:|---:|
| 039b8d41 | 1 to 10,000 | 23 | 10 |
| dd24edb0 | 20,001 to 25,000 | 23 | 12 |
| 5c8e9a4a | 25,001 to 30,000 | 16 | 5 |
| c805e981 | 30,001 to 35,000 | 17 | 5 |
| 5f8cc25e | 35,001 to 45,000 | 16 | 5 |
| 8dc5638d | 45,001 to 50,000 | 14 | 4 |
| 93aa9c45 | 50,001 to 55,000 | 10 | 2 |
| f4ffd958 | 55,001 to 60,000 | 8 | 2 |
| edcc76df | 60,001 to 65,000 | 6 | 1 |
| bcdcfc28 | 65,001 to 70,000 | 7 | 2 |
| 11c5e953 | 1 to 10,000 | 8 | 4 |
| 4a735c36 | 1 to 10,000 | 6 | 1 |
| 7852c43e | 1 to 10,000 | 5 | 1 |
| ed2d2aac | 10,001 to 25,000 | 17 | 6 |
| bd514d7e | 1 to 10,000 | 0 | 0 |
| bd514d7e | 90,001 to 93,000 | 4 | 0 |
| c5480429 | 10,001 to 20,000 | 3 | 0 |
| 2d053e98 | 20,001 to 40,000 | 15 | 5 |
| 3abef747 | 40,001 to 50,000 | 5 | 3 |
| d4de4b3c | 50,001 to 60,000 | 13 | 5 |
| 1fcf6210 | 60,001 to 70,000 | 4 | 0 |
| d67ab647 | 70,001 to 80,000 | 13 | 8 |
| d659c3eb | 1 to 100,000 | 36 | 16 |
| 286e7264 | 2,710,001 to 2,730,000 | 11 | 5 |
| 9c1c8a67 | 2,730,001 to 2,736,000 | 12 | 11 |
| 22288dac | 2,740,001 to 2,750,000 | 12 | 6 |
| 0b4be7ca | 3,100,001 to 3,120,000 | 20 | 8 |
| 09fd2354 | 3,200,001 to 3,204,000 | 5 | 3 |
| 77487081 | 5,100,001 to 5,120,000 | 23 | 15 |
| 5f4f715c | 6,100,001 to 6,120,000 | 22 | 15 |
| 5f4f715c with 4aa9d9b6, 2a968a9b and f7af8b29 | 6,200,001 to 6,201,500 | 2 | 1 |

Those of 09fd2354 are not traced: 3200456 (P6), 3200771 and 3203517 (P2), 3202687 and 3202968. **So the fixes since 0b4be7ca have not lowered the rate.**

Of the last row, a clone's released file misses a rename in 6200621, and 6201105 (P6, a withheld path) is not traced.

The 22 seeds of 5f4f715c are open. The classes are model-labelled, from the traces of their replays. Only 6106206 was followed into the code.

| Seeds | Finding | Expected failure |
|---|---|---|
| 6118530 (P1) | On a full grid, a resolution is refused, its file is saved again, and the index is lost. The delete of the rejected version is then published before the save, so other devices have no file. The writer keeps its bytes. | `SimulationTest#openSeed*`; 8 scenario variants pass |
| 6106206 (P5) | [Queued rules without a readable copy hold new files.](bugs/queued-rules-wait-for-their-download.md) | `QueuedRuleScenarioTest#uploadedRulesWithoutASpooledCopy*` |
| 6105922, 6112338, 6112676, 6118575 (P2) | The user deletes most of a small folder, and the index is lost. The files [are downloaded again](bugs/start-over-empties-folder.md). | `EmptiedRootScenarioTest#deletesOfMost*` |
| 6106564, 6107511, 6111133, 6114279 | On Windows, [a directory with only new files looks recreated](bugs/directory-with-only-new-files-looks-recreated.md), as in 5111071. | `ReplacedDirectoryScenarioTest#directoryWithOnlyNewFiles*` |
| 6105767, 6113297, 6115929 (P2) | A version that one user deletes or overwrites is kept by another's concurrent choice, as in 5112398. Possibly the oracle. | `SimulationTest#openSeed*` |
| 6100961, 6104970 (P2) | A file replaces its directory concurrently, and all nodes lose power 5 ms after a commit. A new device flags that commit's version against its predecessor. | `SimulationTest#openSeed*`; 4 scenario variants without the power loss pass |
| 6111779 (P2) | [A rename keeps the version before an uncaptured save](bugs/rename-keeps-overwritten-version.md) (U29). | `UncapturedSaveScenarioTest#renameKeepsNoVersion*` |
| 6118662 | On Windows, a file is saved and renamed at once, so [its delete precedes its new name](bugs/delete-precedes-new-inode.md). | `DeleteOrderScenarioTest#deleteAwaitsANewName*` |
| 6112054 | A new directory that took over a colleague's is published as deleted, as in 3118651. | `SimulationTest#openSeed*` |
| 6102064; 6102645, 6105130, 6119976 (P2) | Not traced | `SimulationTest#openSeed*` |

Each seed of 77487081, which has the product code of 09fd2354, failed again in a replay there. The classes are model-labelled, from the traces. Only the first three rows were followed into the code.

| Seeds | Finding | State |
|---|---|---|
| 5100143 | A file with an interrupted install did not count as a survivor, so one delete looked like a reset. | Fixed: `EmptiedRootScenarioTest#fileWithAnInterrupted*` |
| 5106120, 5117586, 5119417 (P2) | The user deletes most of a small folder, and the index is lost. The files [are downloaded again](bugs/start-over-empties-folder.md). | Open. The oracle has no exemption. |
| 5111071, 5112018 | Without inode numbers, a stopped device's user deletes a directory's last file and adds another. That [counts as a re-creation](bugs/replacement-removes-renamed-version.md), so the directory is deleted and saved. | Open. The oracle has no exemption. |
| 5109674 | A directory that a colleague has deleted is saved and deleted again, as in 62077. | Open |
| 5108255, 5112090 (P2) | A directory with a conflict is renamed, and its name used again within 1 s. A version stays at the old name, as in 87809. | Open |
| 5112398, 5113128, 5115740 (P2) | A version that one user deletes or overwrites is kept by another's concurrent choice. | Open; probably the oracle, as in 3101554 |
| 5109586 (P2) | Without inode numbers, a rename over a file amid renames of both directories leaves that file as a conflict copy. | Open |
| 5101621 | A touched file is published again as a save after a lost index, in a directory that was just created again. | Open |
| 5115416 (P3) | A clone keeps a queued version in a resolution, while its original has published and edited that version. Only the edit remains. | Open |
| 5116343 (P2) | After a power loss inside a save with a backup file, the previous version stays beside the new one. | Open |
| 5114164 | A file is renamed and written, and the power fails. It is published as a new file, so a concurrent edit stays at the old name. | Open |
| 5102745, 5105878, 5112931, 5113571, 5116369, 5118628 | | Open, not traced |

0b4be7ca has the product code of 22288dac. The seeds of both were replayed on it:

| Seeds | Finding | State |
|---|---|---|
| 3105035, 3111254 (P1) | A wait missed files that were released while it ran. | Fixed, as is [2731084 of 9c1c8a67](bugs/wait-accepts-forgotten-commit.md) |
| 2743320 (P6) | [Queued rules waited for their own download.](bugs/queued-rules-wait-for-their-download.md) | Fixed |
| 3108508 | [A postponed rename was never examined.](bugs/postponed-rename-is-never-examined.md) | Fixed |
| 2741226, 2749405, 2749729, 2747468, 3105839, 3106774, 3110148 | [Two faults outlasted their end.](bugs/simulator-faults-outlast-their-end.md) | Fixed in the simulator |
| 2742188, 2745842, 2749502, 3108303, 3110689, 3110814, 3112717 (P2) | The user deletes most of a small folder, and the index is lost or damaged. The files [are downloaded again](bugs/start-over-empties-folder.md). | Open. The oracle has no exemption. |
| 2740048, 2747620, 3103052, 3107428 | A delete precedes its new name, because no inode relates them: the file was saved just before its rename, or was restored. | Open; [an attempt failed](bugs/delete-precedes-new-inode.md). |
| 3103481 | Under invalid rules, a move into the successor of a renamed directory is published as a new file. | Open |
| 2741824, 3107056, 3112143 | A rename is published as a new file: in a rebuild, across a power loss, or amid two renames of its directory. | Open; the causes are not traced |
| 3103283 | A published save that stayed in `.flette` as a displaced file is published again after a lost index. Its segment was probably collected. | Open |
| 3101554 (P2) | Two users each rename a file over another version of one conflict, one of them through a second name. Probably the oracle, which accepts this outcome of a single rename. | Open |
| 2747685, 3104998 (P2) | A version returns under the old name of a directory that was renamed, and concurrently renamed or deleted. | Open; the causes are not traced |
| 3118651 | A new directory that took over a colleague's is published as deleted and created again. | Open |
| 3112224 | A released file of a cloned device is published without a user's action. | Open, not traced |

These fail again on their own commits, and are not traced: 832344, 833166, 836301, 836821, 837378, 837915 and 838719 of 045537e3; 2710889, 2711753, 2712454, 2713299 (P3), 2721061, 2721740, 2725333, 2726047,
2726782 and 2729692 of 286e7264, whose 2725754 was [the oracle's](bugs/oracle-misses-edit-under-earlier-name.md).
Of those of 9c1c8a67, 2731056 is fixed, three are an emptied root, and 2730169, 2730900, 2731079, 2732806, 2732868, 2733645 and 2734382 are not traced.
Seeds 94092 and 96451 of d659c3eb have [a fix and a scenario](bugs/stray-delayed-copy.md), but were not replayed.

The later rows of seeds 1 to 20,000 follow fixes of those very seeds, so they understate the rate. On unused seeds it is about 1 in 1,000, and nearly every failure has its own cause.
These fail on 7852c43e:

| Seeds | Check | Finding |
|---|---|---|
| 1234 | I10 | A device with a full disk keeps a replaced version, loses its index and withholds the file. Its user releases it. Fixed in the oracle, which did not count the release as a user's action. It now excuses a released file whose version may be collected. |
| 4317 | P2 | A file replaces a directory and is deleted, while a colleague renames their parent. The file returns. [Fixed](bugs/directory-row-taken-for-duplicate.md). |
| 4841, 7253 | Rename | A delete precedes its new name. |
| 7081 | Rename | Index and journal are lost before a rename's last KEEP. A new file under the new name ends under the old one. [Fixed](bugs/rebuild-without-journal-splits-rename.md): the rebuild completes the rename. |

The next two tables have the failures of P1 to P6, and of the race of opposite choices. Those of 039b8d41, except 617, were replayed with
the fix and passed; the others were classified from their traces. The other checks' failures are in U7, U10, U11, U16 and U17, and in
[the oracle's missed actions](bugs/publication-oracle-missed-actions.md) and [a rebuild's missed save](bugs/history-search-misses-followed-save.md).

These are open, and have no test but their seed, on d67ab647 unless the row names another commit:

| Seed | Check | Finding |
|---|---|---|
| 71124 | P2 | A device deletes a renamed directory whose empty subdirectory it has not installed, and collects that one's KEEP. The subdirectory survives under the first name of its parent. Like U40. |
| 71592 | I10 | A conflict copy is renamed over its main file, which is then moved. The copy's late REMOVE has the new directory with the old name, a path that never existed. |
| 62077 on d659c3eb | I10 | A user deletes a file whose save is delayed, and the device then removes its directory, which a colleague has deleted. The delayed copy creates that directory again, and both are then deleted. The final tree is right. |
| 62256 on d659c3eb | P6 | Without inode numbers or exact birth times, a stopped device's user renames a directory and empties it, and empties an unindexed sibling. The device takes that sibling for the new name, so a colleague's new entries move there. |
| 63674 on d659c3eb | P2 | A file replaces a directory and is deleted within 1 s. Its delayed copy is published, and its delete settles again. A colleague's rename of the parent meanwhile installs the version as a conflict copy, and the delete is never published. |
| 67836 on d659c3eb | I10 | A cloned device with a new selection restores a backup without timestamps. A replaced version, under the old name of a directory that was renamed twice, is published as a new file. Why the rebuild does not match it is not traced. |
| 73050 on d659c3eb | P5 | A backup is taken between a directory's rename and its capture, and restored after its publication. A colleague renames the directory again during the rebuild, which then publishes the first rename a second time and so reverts the colleague's. [Fixed in a scenario](bugs/backup-repeats-uncaptured-rename.md); the seed was not replayed. |
| 73203 on d659c3eb | I10 | After a loss of index and journal inside an install, among concurrent renames of a directory, a conflict copy and a displaced file are published as new files. Not traced further. |
| 85430 on d659c3eb | P2 | After two rollbacks, a document is locked for 2 ms and saved 0.8 s later. The save is based on an earlier loaded version, and so conflicts with the one that it overwrote. Not traced further. |
| 87165 on d659c3eb | P2 | Probably the oracle, like 31271: a delete removes a file's rename, so an offline edit is under its own name. |
| 87809 on d659c3eb | P2 | Like U61: a directory is renamed, and a conflicting file's old path is used again within 1 s. Its conflict copies move back to there. |
| 94092 on d659c3eb | I10 | Under invalid rules, a directory is renamed and its name used again. The delayed copy of a new file there follows the rename. At the next save of that path it enters the history of a colleague's file, just before that save. |
| 96451 on d659c3eb | I10 | Like 94092, but the stray save replaces a colleague's version that its user has not edited. The device publishes that version again 2 s later, from its disk. Without that, it would be only in the history. |
| 99259 on d659c3eb | P2 | A directory's rename is found late. A colleague's subdirectory that is at the old name by then is moved into the successor, and stays there. |
| 75660 | P2 | Probably the oracle: a rename keeps a deleted file, and its directory is moved into the successor of another rename. |

### Bugs in the product

| Seeds | Cause | State |
|---|---|---|
| 7427, 23643, 23982 | [A displaced save is withdrawn](bugs/displaced-save-withdrawn.md) | Fixed |
| 1903, 9839, 20187, 23786, 44077, and 12 further races | [A clock, or a late scan, decides what a delete keeps](bugs/choice-depended-on-the-clock.md) | Fixed. After a power loss within milliseconds of such an install, the order is unknown and the copy is kept. |
| 617, 896 | [A surviving file returns to its directory's old name](bugs/unseen-file-returns-to-old-directory.md) | Fixed |
| 6457, 22428, 25960, 31770, 33093, 34677 | [A delete is taken for a clone's](bugs/delete-taken-for-a-clones-delete.md) | Fixed |
| 8544, 8613, 30124 | [A new file edits one whose rename is postponed](bugs/new-file-edits-postponed-rename.md) | Fixed |
| 22566 | [A row misses its own KEEP](bugs/row-misses-its-own-keep.md) | Fixed |
| 25402 | [A rebuilt row has a foreign name](bugs/rebuilt-row-has-a-foreign-name.md) | Fixed |
| 43777, 44266, 50633 | [A task outlives its entry](bugs/task-outlives-its-entry.md) | Fixed |
| 53471 | [A directory's delete collects a KEEP too early](bugs/directory-delete-collects-a-pending-keep.md) | Fixed |
| 55678 | [A lapse of write access withdraws half of a rename](bugs/lapse-withdraws-overwritten-target.md) | Fixed |
| 45710 | A clone restarts with the queued rename of an implied directory, and merges a checkpoint with its original's dots. It takes the rename for a collected one, so the files return to the old name. `CollectedRenameScenarioTest#renameOfAnImplied*` is that history. | [Fixed](bugs/withdrawn-rename-loses-last-copy.md) (U17) |
| 47051 | `mv d r; mv r/e s`, and a new `d/e/c` within 1 s, are captured file by file, so conflict copies become ordinary files. | [Fixed](bugs/moved-copy-left-its-conflict.md) |
| 91708 on bd514d7e | [An I/O error turns an installed move into a rename](bugs/io-error-turns-installed-move-into-rename.md) | Fixed |
| 27961 on 2d053e98; 44643 on 3abef747 | [A replaced displaced save returns](bugs/replaced-displaced-save-returns.md) | Fixed |
| 37613 on 2d053e98 | [A wait precedes a durable withdrawal](bugs/wait-precedes-durable-withdrawal.md) | Fixed |
| 41427 on 3abef747 | [An unscanned directory matches an empty sibling](bugs/unscanned-directory-matches-empty-sibling.md) | Fixed |
| 50914 on d4de4b3c | [An implied directory loses its chain](bugs/implied-directory-loses-its-chain.md), which damages the index | Fixed |
| 45710 on 3abef747 | [A withdrawn SAVE takes its rename along](bugs/collected-save-takes-its-rename.md) | Fixed |
| 70057 on d67ab647 | [The queue waits for its own rules](bugs/queue-waits-for-its-own-rules.md) | Fixed |
| 75755 on d67ab647 | [A rename drops an awaited install](bugs/rename-drops-awaited-install.md) | Fixed |

### Errors of the oracle

Each correction accepts one history that [the rules](tree-model.md) decide. `RenameOracleTest` and `ScriptedPhaseTest` pair each with a similar history that is still rejected.

| Seeds | The oracle did not know that |
|---|---|
| 6083, 7206, 9656, 21548, 23507, 26345, 27653, 29662, 63858 | A rename over a file, or of a conflict copy, is a delete and a choice. A colleague's choice survives it. |
| 3991, 33125 | The version that supersedes a renamed one may be deleted later. |
| 5143 | That version may be a conflict copy that was saved under an earlier name of the directory. |
| 46515 | A directory's rename also keeps the files that its device excludes. |
| 47957 | A delete removes its file's rename, so a stale copy can move back before a concurrent edit replaces it. |
| 12659, on ed2d2aac | A save over two files with equal content deletes one of them. That delete is published alone if the save is overwritten before its upload. |
| 80215, on d659c3eb | A file that is named like a conflict copy can have a conflict of its own, whose versions its users choose. `RecordedEditorTest` has the pair. |
| 22469 | A save that leaves a chosen predecessor beside it stays in conflict with it. |
| 21555, 24411 | A version that is published again, after a loss of index and journal under an unpublished rename, is also shown. |
| 23476, 38770, 40275, 54789, 55224 | A restarted clone withholds a save that is older than a retention of seconds. The scripts now release it. |
| 13255 on ed2d2aac | A wait that names a blocked new name has not acknowledged the delete of the old name. |
| 12953, 17561 on ed2d2aac | After a loss of index and journal under an unpublished rename, an empty directory or a conflict copy at its target is published again too. |
| 11627, 17465, 22463 on ed2d2aac | [A save that a stop hides conflicts](bugs/oracle-rejects-conflict-after-a-stop.md) with the version that it overwrote (U23). |
| 91855 on bd514d7e | Without an index, a `touch` is a save. Its delayed copy is published if the file is then overwritten. |
| 92628 on bd514d7e; 25054, 31662 on 2d053e98 | A directory's rename that is found late moves the old name's new files into its successor. |
| 31271 on 2d053e98 | After a delete has removed a rename, a concurrent edit is under the name at which it was saved. |
| 32716 on 2d053e98 | A choice keeps its user's next save if the device sees that first. |
| 33553 on 2d053e98 | A wait that names a rename's blocked old directory has not acknowledged the new name. |
| 43326 on 3abef747 | A file stays at its path if a user renames its directory and saves there at once. A colleague's rename of that directory does not take it. |
| 58060 on d4de4b3c | A directory's rename keeps the files that its device excludes at the capture, and not only at the rename. |
| 56548 on d4de4b3c | The forgotten rename of a directory can be that of an empty one. |
| 72531 on d67ab647 | A user can choose a version over its own successor. Against the opposite choice, both stay. |
| 74078 on d67ab647 | An action can save an implied ancestor to which the user's own earlier rename leads. |
| 74239 on d67ab647 | A directory's rename can keep a file, and then move it to the same path. |
| 77374 on d67ab647 | A choice survives its user's edit of the new file that a rename over another has made. |
| 65056 on 1fcf6210 | Two queued renames of a file to the same path are two moves. |
| 1447, 55053 on d659c3eb | The delete of a conflict copy inside the install of its successor can keep that successor. |
| 27062 on d659c3eb | A segment with 9 holders is lost if the audit wipes 7. The wait then acknowledges the commit that replaces it. |
| 57403 on d659c3eb | An edit of the duplicate that a forgotten rename has left does not replace the original. |

Making a rename over a file supersede a colleague's choice, as an edit does, was the alternative for the first row. It would hide a version that a user has chosen.

Two allowances for the earlier reactions were removed: for follow-up moves in the scripts, and for a resolution that joined a queued save. The others that
[testing.md](../docs/testing.md#checks) lists concern detection, such as a stopped daemon that sees only the net effect of several actions.

### Seeds of commits before the tree model

These 44 seeds were replayed on their own commits, and each failed there again. *History* means a line of `seed-histories.txt`, which
`SeedHistoryScenarioTest` runs. Those lines are model-labelled reductions, and pass. They were not run on the old commits, so one may miss its seed's timing.

| Commit | Seeds | Cause there | Scenario now |
|---|---|---|---|
| ccf6866 | 813841, 818319, 814548 | A home is restored within 25 ms of a commit, which is then published again. | Histories |
| | 813274 | A clone publishes the content of an inherited rename. | History |
| | 813382 | The delete of an offline edit is lost in a colleague's directory rename. | History |
| | 818795 | A directory takes the name of a moved file, whose delete precedes the new name. | History; the test of U10 |
| a46bd17 | 378, 1142 | The index is lost under the device's own unpublished rename. | Histories |
| | 1655 | A save and a delete at the old name of a colleague's rename. | History |
| 867e405f | 2548 | Both halves of a rename wait for each other. Such a path leaves it to its prerequisite to delay `flette wait`, so in a cycle neither did. | History |
| 269efe9 | 76859 | A livelock after a move into a directory that conflicts with a file. | History |
| 0b523a5 | 90298 | Two changes stay queued after the grid was full twice. Not traced further. | `FullGridScenarioTest#fullGridRecovers*` |
| c6c8367 | 60374, 64906 | A substitute, and a delayed copy, are published twice. | Histories |
| | 61854 | A copy stays at the old name after a rename under invalid rules. | `InvalidRuleRenameScenarioTest#conflictMoves*` |
| | 60728 | A false conflict after a clone and a rollback. | History, from this description |
| | 60499 | A download from [slow servers](transfer-scheduler.md) misses its deadline while the device keeps crashing. | The simulator's transfer scripts |
| 142070a | 700159, 700175, 700999, 702126 | A clone's move in a renamed directory; a backup that is renamed back; a republication; a file that becomes a directory before a power loss. | Histories |
| 7664586, 85e3c59, ccf098b | 59342, 50770, 300248 | An empty directory moves back; an excluded file is published again; a restored image publishes content. | Histories, from these descriptions |
| 54f3cec, ea7faa4 | 604310, 26312 | A deleted copy returns, or its substitute is misplaced, after a rename. | The same |
| d277c59 | 531320, 532947 | A mover publishes its version again. | Histories; the second from this description |
| | 528154 | A delete precedes its new name on a full grid. | None for the order. `FullGridScenarioTest#deleteOfARenamedFile*` is the nearest. |
| 774ab7a, 4e3d4e6 | 46612, 47969; 50741, 69250, 76861, 85506, 12334 | [The oracle's errors](narrowed-exemptions.md) | History of 69250 |
| 4e3d4e6 | 21570, 23745, 57039 | A clone renames a directory again. | History of 57039 |
| | 39289, 59309 | A file has the name of a local conflict copy. | History of 39289 |
| | 84906 | A wait succeeds while a save is withheld. | `CollectedVersionScenarioTest#joinWithholds*` |
| 237013b | 8013 | A lost index leaves only a conflict copy. | History |
| | 3768 | [Queued changes wait for each other](bugs/queued-changes-wait-for-each-other.md). | That record's test |

**Not replayed:** the other 62 seeds of [4e3d4e6](#earlier-sweeps) and 24 of [237013b](#earlier-sweep-commit-237013b), seeds 407 and 9630 of b7462c8, and the 90 of 13477fa.
Those were 33 of P2, 32 of I10, 9 of the rename check, 6 of P5, 5 of P3, 2 of P4 and 3 others, among seeds 10,001 to 90,000. Only the numbers of eight
were recorded, and those have fixes. The recorded causes fall into these groups:

| Recorded cause | Scenario now |
|---|---|
| An edit, a move or a deleted version is published without a user's action | Histories 60374, 531320, 700999 and 813274; the I10 check of every record |
| A file stays in the old directory after a clone's move | History 700159 |
| A replaced version is shown after a lost index | Histories 378, 1142 and 8013 |
| A delete precedes its new name; a rename is published as a new file | The test of U10; the rename check of every seed |
| Not traced | None |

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
77 reports, most of them untraced. Its leads are A19 and C12.

Another recorded 5,530 operations under 218 faults on f8beba9, and traced the reports. No acknowledged version was missing. Of 270 statements of the manual, 73 held,
12 were broken by bugs that now have a file or a known issue, and 185 were not observable in that record. Its checker accepts the return of a deleted version that was renamed within 60 s
or chosen by another user. The testers of that commit left the leads A18, A20, E14, F9, H5, H7, I11 and J7.

The same recorder, with seed 11 on b7462c8 and at a load average of 150 to 240, **failed**: 1,060 operations under 38 faults gave 11 versions missing at the end, 7 after a sync,
15 differing trees, 5 unsynced folders, 1 wrong conflict flag and 1 differing `restore --at`. Each of the 11 was a file that its device kept and reported as withheld, in a folder with a retention of 20 s. That is probably
the cost of b7462c8, which withholds the queued saves of an old backup; the five runs on f8beba9 had no such report. The flag and the restore were not traced.

The page's test below failed again on 9cf3209, at a load average of 130 to 190. Its cause is still unknown. At the same time `large_move_publishes_deletes.py` and
`large_delete_stalls_folder.py` timed out while they imported their files; the other 281 `long` scripts passed.

Two tests failed once each at a load average of 150, for unknown reasons. In `undo_revives_rejected_conflict_versions.py`, one server was
unreachable for 60 s. The page's test of an undo that leaves out an earlier delete did not see "restored 150 items"; three repetitions with the command gave that count.

On ccf6866, a new recorder with the default retention saw no lost version of 19,652, no missed conflict of 348, and no delivery over 60 s of 119,390.
It saw 4 false conflicts in 4,762 saves and 476 deletes of conflict copies (A13, A14). Three runs of the earlier recorder gave A15, C11 and F7; 97 reports that
its checker classed as known were reviewed, but not fully traced. F7 probably explains the 11 versions of seed 11, and C11 its flag.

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
