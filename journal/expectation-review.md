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
