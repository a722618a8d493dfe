# A rebuild without a journal applied half of a directory's rename

A device lost its index and its journal while `mv D E` was queued. The rebuild then matched files in `E` with nodes that the projection had in `D`, so the installer removed them from `E`.

| The log had | Cause | Fix |
|---|---|---|
| The guarded KEEPs, but not the directory's own (seed 7081) | The history search took the KEEPs for an earlier name. The rename was undone, and a new file in `E` moved to `D`. | The search skips KEEPs of a rename that is not shown. If they are this device's, `E` is unknown and `D` has none of its files, the rebuild publishes the rest of the rename. |
| Nothing (C13) | `E` was published as a new directory, but its conflict copies were matched by their names, and removed. | Such a copy is published as a new node at its owner's path. `E` then has the conflict too. |

Only skipping the KEEPs would give both names, like any rename that no record shows. But the user then deletes `D`, which enables the KEEPs and revives the old versions in `E`.
Publishing a copy as an ordinary file, as before 691508ea, would leave `E` with no flagged conflict.

**Test.** `LostJournalRenameScenarioTest`. The oracle no longer excuses a conflict copy that keeps only its old name.
