# The independent check of release 0.2.0

A model that wrote none of the product listed its promises, and recorded real processes under faults. The recorder shares only the process harness with
other tests: `regressions/load/recorded_run.py`, `recorded_user.py` and `record_checker.py`.

## Method

A run has 14 servers and 5 devices on 3 cores, beside other work at load averages of 50 to 240. One device has files on demand and a cache of 8 MiB. Each user saves,
deletes, renames, restricts, claims and resolves about every 2 s, on some 30 shared documents, and each epoch has an import of 600 files. Sizes are log-normal,
with a median of 220 kB and a maximum of 32 MiB. Users go on while their daemon is down.

| Faults | |
|---|---|
| Four of the devices, independently | `SIGKILL`, `SIGSTOP`, `flette pause`, silent or reset connections, a lost index, a wiped disk |
| 1 to 5 servers at a time | `SIGKILL`, `SIGSTOP`, silent, reset or one-way connections. Two are wiped per epoch, and a disk grows between epochs. |

A save swaps its file out atomically and reads it, so the record has exactly what each edit had seen. The checker has one rule for every view of the folder:
it shows what was acknowledged before its start and not replaced before its end, and nothing whose replacement was acknowledged before its start. Five planted
wrong events per run show that the rule rejects a missing, late, replaced, damaged or leaked version.

| Promise | Check |
|---|---|
| P1 | With 7 servers killed, a wiped device syncs, and restores every milestone. |
| P2, P3, P4, P6 | The rule, at every sync wait. After each epoch all trees are equal, and exactly the paths with several versions are flagged. |
| P5 | The rule, at every listing of a device that has had 60 s without a fault |
| No leak, no torn file | Every new file on any device is compared byte for byte. Ignored files stay on their device. |
| The tree: a rename keeps a file against a delete; an edit follows a rename; concurrent renames give one name; `chmod 600` reaches concurrent edits | Each document and directory has one path and no former name, and each restriction holds. |
| Retention | The history has every acknowledged save. 40 are restored, and so is the tree after each epoch. |
| Repair, rebalancing | `grid verify` passes after each epoch, and the reads for P1 run while shares move. |
| A milestone or backup has all that preceded it, and outlasts the retention | The rule, on the restored trees. Both are made during the faults. |
| An undo reverts one device, also if it is killed and repeated | All trees equal those before the damage. |
| Files on demand: an eviction deletes nothing; pinned and cached files are current | The rule, and the comparison of the trees |
| Claims reach every device, protect the file, and leave no mode behind | Lists and modes after each epoch, and after all releases |
| `flette changes` has each file under its present path | Its pages are compared with the tree. |

Not covered: power loss, full disks, wrong clocks, changes of the membership, the mount under faults, more than 5 devices, macOS and Windows.
The rule does not check paths before an epoch's end. It excuses a version that a resolution may have replaced, on 4 documents.

## Runs

The last two ran at the same time. Later fixes of the mount, of `discard` and of the spool were not part of any run. Runs 1, 7 and 8 have two epochs, and the others three. Runs 1 and 2 have no claims, and their
resolutions were refused, because the recorder named a file outside the folder. The checks of the history, `changes` and undo need the long retention.

| Seed | Commit | Retention | Actions | Faults | Views | Reports |
|---|---|---|---|---|---|---|
| 1 | ed2d2aac | 30 days | 1,624 | 25 | 190 | None |
| 2 | ed2d2aac | 40 s | 2,674 | 49 | 262 | 1 |
| 3 | fa137e02 | 30 days | 2,811 | 58 | 350 | 1 |
| 4 | 9180277f | 30 days | 2,825 | 60 | 365 | 8 |
| 5 | e713face | 40 s | 2,819 | 56 | 324 | 5 |
| 6 | 1dae4427 | 30 days | 2,750 | 52 | 321 | 1 |
| 7 | d659c3eb | 30 days | 1,772 | 32 | 206 | None |
| 8 | d659c3eb | 40 s | 1,823 | 36 | 236 | 2 |

| Report | Trace | Result |
|---|---|---|
| 2: a file has its name from before a rename. | The renamer had deleted it afterwards, which removes the rename. A concurrent edit survived where its author had saved it. | The checker's error. The manual lacked this outcome, and has it now. |
| 3, 4: `changes` lists former names, and calls surviving files deleted. | Reproduced without faults. | The product's: V4, fixed |
| 4: an overwritten version returns for 40 s. | With the daemon stopped, its author saved three times and deleted a conflict copy. The daemon published the choice first, which kept the version against a colleague's delete of its successor. Nothing on the disk has to show that order. | The product's. It is gone: `ChoiceAfterSaveScenarioTest` has the history, and the checker rejects it. |
| 4: a deleted conflict copy stays. | The user deleted it while the main file still had the same version, between the two steps of an install. | The checker's. Such a delete is no longer binding. |
| 4: a directory's rename is undone. | A wiped device was joining. The script needs a directory that was created for a new save. | The product's: V1, fixed |
| 4, 5: a file stays read-only after its claim. | A protected file was saved just after its directory's rename. | The product's: V2, fixed |
| 6: a directory has three names. | A wiped device was joining, and had it under two names. Its user moved a file into one, and renamed the other when that was empty. No version was lost. | The product's: V5, open and not reduced |
| 8: a document has two paths, and one has a replaced version. | With the daemon stopped, its user moved it and renamed its former directory. The move was published as a new file, so a concurrent edit did not follow. | The product's: V6, open |

## As a user

| Feature | Cases | Finds |
|---|---|---|
| Files on demand | 38 in `files_on_demand.py`, and a disk of 110 MiB | A restore or undo skipped absent files, and its first fix hung. An exchange of directories, or a new one at a renamed one's name, left absent files behind. A pin missed an exchange. All are fixed, but for O2. |
| The mount | 20 cases, and 18 random series of commands against a plain directory | The rename of an absent directory left its files behind, in 11 of 60 tries. A move to the trash split a directory, and one to `.fuse_hidden1` deleted the file. All are fixed. |
| Claims | 22 cases | V2 and V3, both fixed |
| `flette changes`, the page | 18 queries; Activity, Compare, Download, Keep and Undo delete in Chromium | Only wording. V4 needed the random run. |

A `chmod 600` that directly followed two renames and a delete was published after 30 s, in 2 of 2 runs. That is within P5, and was not traced.

The reviews of the [undecidable cases](undecidable-cases.md#third-review) and of the [changed tests](expectation-review.md#from-7a8d8b82-to-ed2d2aac) belong to this check.

## On 1fc69cf4

Another independent tester (a model) made two runs with 14 servers and 5 or 6 devices, at a load average of 150 to 430: 1,820 actions and 58 faults. One also had restored and copied homes, full disks, bundle saves and exchanges.
The recorder's checker read each record, and so did a new one, which detected 6 of 6 planted errors. No ignored file leaked, no bytes were damaged, all trees converged, and the slowest delivery to a device without faults took 31 s.
The runs had no expiry, power loss, wrong clock, mount, membership change, site, upgrade, access control list, changed ignore rule or lockless editor.

| Report | Result |
|---|---|
| A file is absent for 1.5 s during an exchange of names | [Open](bugs/exchange-with-edit-hides-version.md) |
| A directory has two paths after a restored backup | [Open](bugs/restored-home-revives-held-directory.md) |
| Seven history entries are 18 to 58 s late | [Open](bugs/restored-home-misdates-edit.md) |
| Two versions are published twice | [Open](bugs/bundle-save-undoes-concurrent-changes.md) |
| A kept version conflicts with its successors; a history omits what preceded an exchange | The checker's: both are documented |
| After a leave and a join, `status` blames a lost index for `.flette/orphans-*` | A lead |
| Two renamed files are absent for 12 s on a restored device that was killed while it caught up | A lead |
| On a0919bb1, `changes` did not list a deleted file as deleted | Not traced; one directed try was right |
