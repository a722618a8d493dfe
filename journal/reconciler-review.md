# Review of the reconciler and of changed expectations

The [reconciler](reconciler.md) replaced the device's control layer, and many expectations changed with it. An independent
review read it, and ran a scenario for each suspicion.

## Fixed

| Scenario | Result | Change |
|---|---|---|
| Remove ignored files; their rule ends before the scan has settled, or while the daemon is stopped | Deleted everywhere | `FormerFilters` applies old rules to absences until their time is examined. Skipping the 1 s delay alone would lose the race in a large folder. |
| Move and edit a file while `.fletteignore` is invalid | Deleted everywhere, because a pair needs equal size and time | The delete also waits for a blocked file with its inode. |
| 2,100 listed paths, and a blocked save | The save's task was dropped, and `wait` succeeded | Each kind of failure has its own capacity. |
| A new timestamp on a withheld file | Published | Only new content releases it. |
| Offline: save, delete, exclude | The file returned | The commit of a spooled save keeps the row's removal. |

Wrong guesses: an unreadable large file does fail `wait`, and a touched large file does lose to a delete. Nothing leaked after a
remote rename of an anchored rule's parent, an offline move into an ignored directory, or a rule that was added while offline.

Three more findings were fixed [later](unintended-deletes.md).

## Changed expectations

| Test | Verdict |
|---|---|
| `FilterScenarioTest`, `RenameScenarioTest`, `NameScenarioTest`, `RestoreScenarioTest` | As exact, for the new rules on selections and renames. |
| `RaceScenarioTest`, deleted conflict copy | Stricter. It used to expect the loss of both versions. |
| `CrashScenarioTest`, `SlowRebuildScenarioTest` | Stricter: the wait must fail, and the delete must arrive earlier. |
| `CollectedVersionScenarioTest` | Reversed on purpose: a new timestamp is no edit. |
| `RetentionScenarioTest`, year of churn | Was looser, with the largest of three samples as its baseline. Monthly means vary by 1.5%, so it now allows them 5% instead of 10%. |
| `GenerationsTest`, `IgnoreRulesTest`, the file system contracts | Equal or stricter. |
| `SqliteStoreTest` | The flipped bit has its own test, which requires an error instead of a rollback. |
| `FullDiskTest` | Stricter. It needs the right to mount, and is now the only test of a stop on a full disk. |
| `TransferSchedulerTest` for `busyServersDoNotShrinkTheWindow` | Stricter: 7 late servers, two delays and four patterns. |
| `TransferScenarioTest` | The same 110%, of bytes on the link instead of bytes that servers queued. |
| `GridFolderContentTest` | Was looser, with two blocks in flight per file. One file has the old bound again, and may send only four blocks during a 5 MB save. |

## Oracles

The exact outcomes of `RaceRunner` and `MoveOracleTest` are strict. The random workloads accepted a delete with a create for
every rename, any queued write as the cause of a delete, and any history after a rename. All three were
[tightened](stricter-oracles.md). A wait need not cover a withheld file, but only if its write predates the device's index.

Later changes have [their own review](expectation-review.md).
