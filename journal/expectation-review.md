# Review of changed expectations

A fix that changes a test can hide a fault. So every change of an oracle, a script or an existing test since 48263115 was read
independently of its author, and so were the four changes before it. "Verified" means that a planted fault makes the test fail.

## Before 48263115

| Change | Verdict |
|---|---|
| `FailingDiskTest`, files of 64 KiB instead of 8 KiB | As strict. The assertions are the same; a batch now has 6.4 MB, so one request of the loop device cannot cover it. |
| d061dc80, waking the paths below a renamed file | Right, and verified. It registered the task as a side effect of a query; a wait condition has replaced that. |
| 2de30106, checking the ignore file after each read | Right. Its `stat` runs on the event loop, which a stalled network drive would block. An edit that keeps size and time is left to the watcher. |
| 48263115, that fix's test | Stricter, and verified. |

## Since

| Change | Verdict |
|---|---|
| A sync wait may omit what only written-off servers hold | **Looser, as the promise is.** It applies only after a server has named all 10 holders to that device. It trusts one server where the product needs a majority, so only `QuorumRuleTest` checks the majority. |
| A rename against a delete keeps the moved version only if no concurrent edit follows it | Looser. The deleter had seen that version, and the file survives, so P4 holds. |
| `Oracle.movedWithOwnerDuringDelete`, and the reversed test of a copy against a delete | Looser, for a rule that prevents a loss. It accepts the copy only at the rename's target, and only against other devices' deletes. |
| `RaceRunner.padText` | Looser only without inode numbers, where equal twins are indistinguishable. The accepted trees are the same. |
| `DeviceChecks.mayBeQueuedAt` | Slightly looser: a wait that names a blocked path does not cover a delete under the file's other names, or at a copy's owner. |
| `LargeDotSetTest`, an absolute bound instead of a ratio | Looser, but a copy would exceed it 20 times. |
| `OpenFileScenarioTest`, mass delete | It checks 30 files instead of one, but only their names. |
| `editOfARenamedFileIsPublishedAfterTheRename` | It asserts the order itself instead of one consequence. |
| Disk images of any age, restores into running devices, random lost rows, the download with slow servers, slow root removals, `BackupScenarioTest`, `DeviceRestoreTest`, the bounds of resumed transfers | Stricter. |
| `CollectedVersionScenarioTest` with a damaged log, `RetentionBudgetTest`, rows of `ReconcilerTest`, `HostFileSystemContract`, `RootIdentityTest`, `FolderIndexTest`, `RunningTransfersTest`, birth times in disk images | As exact, for new rules. |
| `MoveDevice` | It follows the new republication. The oracle beside it is unchanged. |
| `FormatFixtureTest` accepts a repeated directory delete | The claim is right: the fixture of 9c818263 has the delete of `mass-delete` twice. But the check was looser, because it took the repetitions from the history under test, for any path and fixture. It now expects exactly that one. |

## Exemptions in the oracles

A second reviewer found seven exemptions that were looser than what they replaced. [narrowed-exemptions.md](narrowed-exemptions.md) has what
became of them.

## The tree model

A model that wrote none of the code read the changed and deleted lines of the tests, the regression scripts and the simulator's oracle, from ccf6866 to 65d648f.
A change passes if the design lists its outcome, or it follows from the projection's rules and is in the changelog, or the test asserted a deleted mechanism.
The new check must be as strict. Item numbers are those of [open-violations.md](open-violations.md). Benchmarks, fixture generators and most new tests were not read.

### Accepted

| Change | Reason |
|---|---|
| A new file follows its renamed directory; one move of a cycle wins; a choice survives a delete; opposite deletes keep the conflict; an edit supersedes the opposite choice; `chmod` applies to all versions | Listed outcomes, with exact trees. |
| A deleted version of a renamed conflict stays deleted; an interrupted rename keeps the old name | Rules 6 and 1. The changelog lacked both, and has them now. |
| `flette resolve` supersedes the opposite delete of a copy | Rule 6, and in the changelog. It is inconsistent, though: two opposite deletes keep the conflict. A resolution with unchanged bytes could be a KEEP. |
| Deletes and edits without an index are published; an offline save keeps its path in the history; no follow-ups or republications | Deleted mechanisms, in the changelog. |
| Waits fail beside withheld files and written-off servers; "is retired"; the setgid case | Bug fixes, with exact errors. |
| Oracle: no republication and no `HistoryAudit`; checks of directories and attributes | Stricter. Its new excuses, for a restore without timestamps and a repeatable write's directory, concern records that were not checked at all. |
| Oracle: `survivesByChoice`, `survivesAsEdit`, `earlyPaths` | Rules 2 and 6. `earlyPaths` is forbidden only at convergence; a completed sync wait could forbid it too. |
| The new expected failure for B1 | A narrower form of a known bug. |

`rename_against_edit_before_upgrade.py` went from passing to `open`. That was a regression and no accepted outcome; A12 has its state.

### Restored or tightened

| Test | What was missing | Result |
|---|---|---|
| `TreeModelTest#rejectsMutant` | The deleted move oracle was tested against mutants, and its successor was not. | All 5 are detected. |
| `ReconcilerTest`, `InstallRulesTest` | The combinations lost the rebuild phases and unacknowledged files. | Pass. |
| `RedundantVersionScenarioTest#copyEditBeforeASave*` | Any number of choices was accepted. | Passes with at most one. |
| `LostResolutionScenarioTest` | Two settled deletes had become one. | Passes with both workloads. |
| `resolve_destroys_withheld_file.py` | It printed the exit codes of its last waits without a check. | Passes with exact codes. In 1 of 3 runs an earlier `join --dry-run` could not read the folder; not traced. |
| `CollectedVersionScenarioTest#damagedLogDestroysNoFile` | The flipped bit moved from the last byte to the first. | With the last, the file is discarded instead of withheld. A second test requires its bytes there. |
| Expected failures that became pairs of histories | Seven arguments are [refuted](undecidable-cases.md#review). | Open again. Three have an expected failure; the pairs for E2, E4, E6 and E15 still assert the present outcome. |

### Tests that lost their rebuild

The largest change is in no diff. `wipeStores` used to force a rebuild, and now causes a replay of the journal. A restored backup still needs the rebuild, but
tests such as `savesDuringAnOfflineRebuildAreKept` no longer run one.

With `wipeIndexOfCopiedRoot` in its place in 18 classes, about 230 of 520 cases failed. That is no count of regressions: most expect queued work from a journal
that the fault makes untrustworthy, and the 41 cases that were tried on ccf6866 passed, probably because it ignores a missing identity file. Four scenarios were therefore repeated with a restored backup,
on both commits. They are in `ChangeDuringRebuildScenarioTest`. The other failures were not examined.

| Scenario | ccf6866 | Now | Item |
|---|---|---|---|
| Saves during the offline rebuild | Passes | Conflict with their predecessor | F10 |
| A delete; a rename | The file returns; it has both names | The same | F11 |
| An ignored file's rule ends during a long absence | Passes | The file stays outdated | G6 |

Since then, the tests whose subject is a rebuild or an adoption run one again, in 9 classes. `LostQueueScenarioTest` runs its changes after an offline recovery both ways, with the restarts.
Two conversions failed, both by design. An edit with the time of its base is a conflict in a copied root, so that test of a lost index keeps its replay. And after a restore a selection follows no earlier
rename, because `device.conf` may be newer than the backup; that test now moves the working copy.

`LostChangesScenarioTest#versionThatArrivedInTheRenamedDirectoryWithoutARecordIsMatched` stays deleted. It needs an install that the journal lacks, and a rename that it has.

### Choices in the promise checker

204e9af3 counts the removal of one version of a conflict as a possible write of each remaining copy. Before, only a copy's removal counted, and only for the main file.
The review was by reading; nothing was run.

**Verdict: the outcome is right, but the checker is looser than it requires.** Capture publishes a KEEP for each remaining version, so `USER_ACTION` must allow one more
entry, and P4 must accept that version after a concurrent delete. The new test covers `USER_ACTION` in both directions. But `possibleWriters` also reaches checks that no
listed outcome changes. The main file had these exemptions already; copies now have them too.

| Code | Now accepted | Fix, not made |
|---|---|---|
| `findFinalDisplacer` | A kept copy survives a concurrent **edit** of it, although rule 6 hides it while that edit is live. | Count a choice as a write only if the version or a successor is deleted, as the simulator's `survivesByChoice` does. |
| `identifyVersions` | A kept copy is flagged against its own descendant, at any time of the run. | The same. |
| `isShownAfter` | A later scan no longer proves that a resolution had not seen the copy, so that resolution can excuse its absence. | Ignore choices that start after the scan, or that the resolver had synced. |
| `addPossibleWrites` | A plain offline delete counts as a choice of copies that arrive long after it, until its acknowledgement. Rule 1 forbids that. | Use the copies shown at the delete. |

The first three are fixed: a choice of a copy is no longer a write, and counts only against a delete. The last stays, because scans are 0.4 s apart
and a stopped daemon captures a delete later.

### Three fixes

**Replaced files stay until a reboot (E1): worse than the bug.** The bug needed a hidden handle, a late save and an exceeded budget together. The cost reaches every Mac:
a colleague's 20 daily saves of 500 MB take 10 GB a day. In a scenario with 20 saves and a delete, all 21 files stayed on a full disk, and a new 50 KB file was still missing after
10 minutes (E17). A full disk also fails other applications' saves.

A better design proves more files closed. macOS lists the user's own descriptors, so a file that only this user may write needs no retention unless root holds it.
That one should get the old budget. Only files that other users may write would then wait for a reboot. On a network drive a local reboot proves nothing, so the cost buys no guarantee there.
It is not built. The listing can be 1 s old, omits memory mappings, and has never run on macOS, so it needs a fresh probe before each delete and a test there.

**The sync wait fails beside 10 written-off servers (I1): keep it.** The wait installs everything else first, and its error names the servers and both remedies. A script must not
take such a folder for complete. A separate exit code would let one accept it; the regression harness now matches the message's text.

**A plain edit of the rules withholds files after a long absence (G2): keep it.** It needs an absence beyond the retention, `status` names the files, and one command publishes
them, whereas a leak cannot be undone. But waits succeed meanwhile, unlike for other withheld files, and a file that was published before can stay outdated (G6).
A counter in the ignore file's SAVE, which its writer raises for a restore, would survive a checkpoint. With the node ID, which shows a delete, it would remove the guess and the history search.

## After the tree model

Another model that wrote none of the code read every hunk that removes a line from a test, an oracle, a regression script or `bin/plant-faults`, from 65d648f to 659e5de.
It did not run the scripts or the planted faults.

### Accepted

| Change | Reason |
|---|---|
| `concurrent_moves.py`, `TreeChangeTest`, `large_edited_copy_against_edit.py`, `simultaneous_choice_is_withdrawn.py`, `renamed_version_with_sibling.py` | Listed outcomes and rule 6, with exact trees. |
| A wait fails in three scripts; `restore --version` replaces a recreated file; a row of `tree-outcomes.txt` keeps its `chmod` | Fixes of C11, H4 and A27. The other removed rows have only moved. |
| `savedBundleFollowsTheRename` writes all names | E15. A bundle that loses a file in a save now keeps both directories, which the changelog says. |
| `damagedLastRecordChangesNoOutcome` | A lost index equals a crash, so a colleague's delete applies. The bytes must be in `.flette/discarded`. |
| `orderlyStopCausesNoRewrite` | The inode, its generation and the byte prefix prove that nothing was rewritten. |
| Real rebuilds in 9 classes, the mutants of the core, `CheckedIndex`, `TreeOracle`, `checkMove`, `DeleteScripts`, the removal of `shareParents`, `ThreeServersScenarioTest`, `CheckerTest`, five former expected failures | Stricter. |
| `powerLossAtAnyStep*` makes its rename durable | An exact tree needs that: a power loss could undo the rename itself. |
| `bin/plant-faults` | Each fault follows its code. `link-parent-by-path` replaces `no-follow-up`. |
| Oracle: choices by a rename, `survivesAsEdit`, `allowRevertedName`, ignored actions, `reusesIndexedName` | The rules decide each, and a test rejects a similar history. |

### Tightened

| Check | It also accepted | Now |
|---|---|---|
| Overwritten resolve | The delete of a resolved file's old name before its new name, because a rename counted as an overwrite. | Only a save counts. A resolve that is overwritten without a crash is still excused; its user had seen every removed version. |
| Duplicate after a lost journal | The replaced version at any of its paths. | Only where the duplicate was published, or has moved since. |
| A clone's withheld saves | Any save of any cloned device, for the whole script. | Only after that device has restarted within the script. |
| Spared versions | Nothing more, but no test showed it. | A test removes each of its three conditions. |
| `partlyCommittedRename*` | Any partial tree, as an expected failure. | Exactly the files whose KEEPs are committed. The reviewer made this change, so it is not independently reviewed. |

### Still looser

| Check | Gap |
|---|---|
| `RetentionBudgetTest#noLimitExpiresAFileBeforeAReboot` is deleted | The fix of E17 deletes files on a listing that omits some handles. That trade is right, but it reopens E1 for those. |
| Ordinary seeds, and one test each in `FullServerTest` and `RetentionTest`, disable rebalancing | The assertions are the same, but servers have it enabled. Only `--rebalancing` simulates their configuration. |
| `renamed_save_is_published_twice.py` | It no longer requires the rename to overtake the save, so it can pass without that race. |
| `survivesUnselected` | It also accepts a file whose tree was deleted before the rename, and seen to be. |
| Duplicates | One stays excused after a user has deleted it. |

### Later changes

From 659e5de to 1393e27, `queued_chmod_stays_local.py` takes a listed outcome, a test of the page has only moved, and the other tests are as strict or stricter.

**One exemption is not accepted.** After a loss of index and journal, `DeviceFaults.recordIndexLoss` makes the unpublished directory rename of a conflict copy optional. No rule gives that outcome,
so it is C13. And the rename's delete accounts for the old name, so the oracle no longer notices if that version vanishes altogether. It should require the version under one of the two names. Its author has since made it do so (`mayKeepOldName`), which nobody has reviewed.

## From 7a8d8b82 to ed2d2aac

A model that wrote none of the code read every hunk that removes a line from a test, an oracle or a regression script. Nothing was run.

| Change | Verdict |
|---|---|
| `ExchangedDirectoryScenarioTest`, `ChangeDuringRebuildScenarioTest`, `StaleSaveScenarioTest`, `OffsiteBackupScenarioTest`, `rename_against_delete_before_upgrade.py` | Stricter: each former case remains, with the same or a more exact assertion. |
| The oracle's `mayKeepOldName` and `renameThatIsLostWithTheJournalPublishesNoConflictCopy` are deleted | Stricter. The test asserted C13; `LostJournalRenameScenarioTest` requires both versions. |
| `HostFileSystemContract` | As strict, for a hard link instead of a descriptor. The one case that Wine skips is new, and fails there because of U24. |
| `ReconcilerTest`, `CheckerTest`, the promise checker's options | New fields. Without the new options, a seed draws the same workload and faults. |
| `ScaleWorkloadTest` | As strict. The check of P5 has moved to `requireValid`, which both commands call. |
| A withheld file that the simulated user releases may be published again | Looser, for a user's action, and only if its version may be collected. But the excuse is the version's, so it also covers other devices, for the rest of the run. |

## After ed2d2aac

The same reviewer read the later hunks that remove a line, and all changes of the simulator's oracles and the promise checker. Nothing was run for this.

| Change | Verdict |
|---|---|
| `races_at_upgrade.py`, the own read under Wine | Stricter: 18 exact trees instead of 2 expected failures, and no exclusion. |
| The page's tests, `DeviceUndoScenarioTest`, `SearchScenarioTest`, `RootEvidenceTest`, `MonitorTest`, `FolderAlertsTest`, `IncrementalProjectionTest` | The same assertions, with new parameters or moved helpers. |
| `StaleSaveScenarioTest` syncs the disk before a reboot | The one earlier row with a reboot expects no conflict, so it cannot pass because of that. No row loses unsynced evidence. |
| `UnobservedSaves`: an overwrite may conflict if a stop hid it | **Looser, as the promise now is.** It closes U23 by accepting a needless conflict, which keeps both versions. It needs an earlier load under a lock file, and a stop. |
| A forgotten rename's duplicates, a delayed touch, an overwritten merge, a rejection on full servers, a late rename's successor, a released save | Looser for one history each. None excuses a missing version: they allow a record, or a tree with both texts. |
| `PublicationMonitor` accepts any claim | The random users make none, so a claim without a user's action would pass. |
| The promise checker accepts a directory's earlier name | The outcomes are right. It also accepted an overwritten version at that name while an offline device's rename was unacknowledged; its author has closed that gap. |
| It accepts a copy that its main file's rename keeps, and skips the flags of a version kept against a delete | Rules of the tree model. Each needs a delete. |
| `UnobservedSaves` also covers a start, a lock file before the capture, and a reload that no wait has followed | Looser again, in the same direction: a needless conflict, never a loss. |
| `mayKeepItsPath`, an inherited choice, both halves of a blocked rename, two queued moves, a forgotten rename of an empty directory | One history each, with a rejected one beside it. `mayKeepItsPath` applies only if no user has edited or deleted the version. |
| `recordUnselectedMoves`, `isUntraceable` | No test has a rejected history for the first. It also covers files that were saved after the rename, until the next wait. |
| `ambiguousDirectories` | It hides U41, which is [decidable](undecidable-cases.md#third-review). It should go with that fix. |
| `areOppositeChoices`, `changesAnotherFile`, `recordLostSources`, `lacksGeneration` | One history each, in which every version is kept. |
| A guarded and an unguarded KEEP count separately; an implied directory may follow its own device's renames | No test has a rejected history. One repeated KEEP would pass if only its guard differed. |
| `NettyNetworkTest` allows 1% more received bytes | The count now includes TLS. The frames are still compared exactly. |
| `QueueFixtureTest`, `ServerIndexFixtureTest`, `RandomRecords`, `ReplacedDirectoryScenarioTest`, `ChangeListingScenarioTest` | As strict or stricter. |
| `files_on_demand.py pin_follows_exchange` allows cached files of the other directory | The pin and its files are exact. The reviewer made this change, so it is not independently reviewed. |
| `WireMonitor` accepts a lost, unacknowledged segment | Right. But any later commit of that device counts as its replacement, so only the checks of the versions would notice a missing one. |
| `chooseSuccessors`, `hasOnlyChangedDuplicates`, `listSiblings` | One history each, with a rejected one beside it. None excuses a missing version. |
| A REMOVE of an unknown node counts as a directory's; a move is repeated only below the same parent | No test has a rejected history. A file's REMOVE that preceded its SAVE would get the looser check. |
| `mount.py` no longer requires that a crash unmounts | Looser, as the manual now is. It requires that the next mount works. |

## Made strict again

| Check | Now | Result |
|---|---|---|
| Ordinary seeds without rebalancing | Every seed has the servers' default. | Seeds 1 to 200 pass. |
| Any later commit replaces a lost segment | Later acknowledged commits must have all its paths. | The same. |
| An overwritten version returns after a choice during a stop | The recorder rejects it. | `ChoiceAfterSaveScenarioTest` passes. The recorder was not run. |
| A kept version's flags | Checked, unless a successor was kept against a delete too. | No report in one run of 4 minutes, with 1,189 operations and 161 deletes of copies. |
| An offline delete chooses later copies | Only those of the scans before and after it. | The same run. |
| `wipeStores` without a rebuild | `LostQueueScenarioTest` and `LostResolutionScenarioTest` also lose the index of a copied root. | They pass. Three other histories fail, below. |

For the last row, `wipeStores` was replaced in the scenario tests, in two ways.

| It also | Failed | Because |
|---|---|---|
| Deletes the identity file | 257 of 744 | The journal then counts as another moment's, so the queue is lost. The tests expect that queue. Not examined one by one. |
| Copies the root to another disk | 28 of 507 | 10 assert that no rebuild runs. Others delete or rename a file around the copy, before a capture, and it is downloaded again, as `docs/recovery.md` says. An empty file, or an edit within the copy's timestamp, conflicts. Three random runs of `OnDemandFaultScenarioTest` are not traced. |

`CopiedRootWithoutIndexScenarioTest` has the three bugs of the second way as expected failures.
