# Open: changes that neither the index nor `shown-v1` has recorded

The soak of an independent tester (a model) showed replaced and deleted versions after a lost index. In a repetition with 8 such losses, 8 of
10 traced versions had been deleted, renamed or edited while the daemon was down and its index gone. The other 2 were renames against deletes.
The [edits](edit-before-rebuild.md) are fixed. Nothing below loses bytes.

| Case | One history | Another, with the same evidence |
|---|---|---|
| A file is recorded and absent | Its user deleted it, so it must go everywhere. | Its user ran `rm -r state Projects/*` to start over, or the fault that took the index took it too. It must be downloaded. |
| The same, and its bytes are at a new path | A rename | A copy, whose original was lost. It gets both names. |
| A file has no record and matches no retained version | It arrived within 50 ms of the loss, and was deleted a retention ago. | It is new. |

**Fix.** None. A record of the root's identity in `shown-v1` was designed, and would exclude partial restores, but not the second history of the first row.
That one would empty the folder on every device, so a delete still needs a record of its own.

**Test.** Expected failures in `UnrecordedChangeScenarioTest`: `deleteWhileTheIndexIsMissingIsPublished` and
`collectedVersionThatArrivedWithoutARecordDoesNotReturn`.
