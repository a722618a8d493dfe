# The untraced seeds of the I10 and rename checks

These 38 seeds failed on earlier commits, and had no known cause. Each was replayed on its commit, and failed there again.

| Commit | Seeds |
|---|---|
| c805e981 | 31087, 31539, 31879, 32115, 33786, 34038, 34808 |
| 5f8cc25e | 36643, 37613, 37846, 39799, 40017, 40389, 44310, 44944 |
| 8dc5638d | 45744, 47749, 48211, 49223, 49240, 49309 |
| 93aa9c45 | 51694, 52190, 52924, 53321, 54209, 54789 |
| f4ffd958 | 55224, 56548, 58996, 59670 |
| edcc76df | 62154, 63049 |
| bcdcfc28 | 65056, 65972, 66413, 67176, 67697 |

The groups are model-labelled from the users' actions and the published records, not from the old code. A seed in **bold** has a line in `seed-histories.txt`, which
passes. Those lines were not run on the old commits, so one may miss its seed's timing. All use the Linux profile and the default retention.

| Group | Seeds | Remark |
|---|---|---|
| A file takes a directory's old name under invalid rules or before a power loss. It is published twice, or also at the directory's new name. | **31087**, **34038**, **44310**, **49223**, **49309**, 54209, **67697** | |
| Index and journal are lost. A leftover directory or a replaced version is published, or a rename is undone. | **31879**, 47749, 48211, 49240, **52190**, **52924**, 53321, **56548**, 62154, **63049** | In 63049 the file is touched and then overwritten before the log is read. Its touched state is still published, as a save of the same bytes would be. Without the touch it is not. |
| An action below an implied directory saves it. | 36643, 40389, **45744** | Probably [the oracle's error](bugs/publication-oracle-missed-actions.md#seeds-of-ed2d2aac) |
| A delete precedes its new name, or has no action of its own. | **33786**, **37846**, **39799**, 40017, **51694**, 58996, 65972 | In 33786, 39799 and 65972 the deleted version may be one that a choice rejected. |
| A rename is published as a new file, or a new directory as a rename. | **32115**, **34808**, 59670, **66413** | In 59670 a touch precedes the rename by 1 ms without inode numbers, so nothing relates the names. |
| A restarted clone does not publish a save, or publishes it at the old name, under a retention of 4 s. | 54789, **55224**, 67176 | The scripts now release a withheld save, and accept 67176's outcome. |
| A file is moved to the same path twice, around a colleague's rename of that directory. | **65056** | Both moves are the user's. |
| A save stays under a directory's first name after three renames. | **31539** | |
| An early offline save, or its directory, is published without a queued action. | **37613**, 44944 | In 44944 the user had created the directory for an unfinished file. |

## The reductions missed four seeds

A sweep of 2d053e98 then showed that four of these seeds still had their histories, and failed, although their reductions pass. So a passing reduction is weak evidence.

| Seed | Cause | Result |
|---|---|---|
| 31539 | A crash follows the install of a directory, and its user renames it before the next start. | [Fixed](bugs/directory-without-recorded-inode.md) |
| 32115 | A new directory has the inode and the birth time of a deleted one. | [Undecidable](undecidable-cases.md#renames) |
| 34808 | With timestamps of 1 s there is no generation. A file is renamed and touched while the daemon is stopped. | Fixed up to 1 MiB: the same inode number, size and hash identify it. `RenameIdentityScenarioTest#renameOfATouchedFile*` |
| 37613 | A power loss undoes the withdrawal of a save that full servers have refused. | Belongs to the queue, and not to renames |

A sweep of d4de4b3c added 56548, 58996 and 59670. The last two are [errors of the oracle](bugs/publication-oracle-missed-actions.md#seeds-of-d4de4b3c).
A later sweep added 62154, 65056 and 66413. [The list](open-violations.md) has the last as U70.
