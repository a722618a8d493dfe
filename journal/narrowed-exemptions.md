# Errors and exemptions of the simulator's oracle

A model traced the failing seeds of 9c818263, and read each exemption. Each change below has its own commit, and most have a case in
`RenameOracleTest` or `PublicationOracleTest` that the oracle must still reject.

## Exemptions

| Exemption | Now |
|---|---|
| Any edit of the old path excused the loss of a renamed version | Only an edit that the delete had not seen, at the rename's target. Removing it failed seed 31923 of e8c020f3: the merged state is the same as if the edit had replaced the version. |
| A deleted conflict copy could return after any rename of its file | Only at its owner's new name, and only after another user's delete of the file. |
| The base of a renamed edit could return | Only in a record that is sealed before the edit's acknowledgement, and the edit must still replace it. Removing it failed seed 633098 of 54f3cecd: until then the move is all that the grid has. |
| One invalid ignore rule excused every move and wait of the run | Only a directory's rename, on a device that reports the rule: [an open bug](bugs/rename-with-invalid-rules.md). |
| A late watcher excused any rename; coarse timestamps skipped a race | Removed. The race runs, and both edits must survive. |
| A former selection excused deletes until a wait | Until the first scan. |
| The audit accepted a history entry of the same size | It restores the bytes, and requires a sync wait to name the path. |
| A directory at the old name excused an early delete | Removed. It hid [a bug](bugs/directory-at-renamed-name.md). |
| A blocked path excused deletes under all connected names | Only where its own user's renames have moved them. |
| Withheld files were released unchecked | A rule must have covered the path, and may have ended without an edit. |

## Errors

Each seed passes on its commit with the corrected oracle.

| Commit | Seeds | The oracle was wrong to |
|---|---|---|
| 9c818263 | 50741, 69250 | Stop at a change of extension that was undone before its publication. |
| | 76861, 85506 | Expect the removal of copies outside an unmatched `include`. |
| | 38252, 54695 | Read its user's unfinished save. |
| | 89385 | Overlook a clone's inherited delete at a rename's target. |
| | 49774 | Take a second rename to one path for a repetition. |
| | 12334 | Decrypt with the keys of a revoked device. |
| a767b175 | 3989, 10941 | Take the removal of a moved file's duplicate for a delete. |
| | 1911 | Take a rename over a file for the older version of those bytes. |
| | 18687 | Match saves with records in the order of their commits. |
| | 320812 | Let a move carry only an edit that was lost with the index. |
| d277c592 | 501810 | Look for a deleted copy's main file only at the path that it had just left. |
| 7de11282 | 36851 | Take the withdrawal of a substitute for a user's delete that a wait must cover. |
| 54f3cecd | 637493 | Require the local bytes of a save that a clone had published. |
| f5b19bbe | 42961 | Reject the move of an excluded file whose directory has no version. |
| | 42979 | Excuse an edit at the target of a rename that was recovered after a lost index, but not its republication. |
| | 44645 | Reject a queued save that replaces a version which its user has since rejected. |
| 774ab7ad | 46612, 47969 | Take the delete of a whole conflict for a resolution. |
| 50f83084 | 22388 | Lose track of an open file that the device renamed. |
| | 23492 | Restore an index beside a root without a marker. |

**Wrong guess.** Seed 2839 of 9c818263 was listed here too, because the oracle missed a directory that its exemption was meant to cover. The
exemption itself was the error.
