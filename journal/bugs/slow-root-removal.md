# Open: a slow removal of the root, or a partial or stalled restore, is published

Found by independent testers (models). The replaced and deleted versions stay in the history.

**Cause.** Each case has two histories that leave the same evidence for as long as a change may be delayed, which is 30 s.

| Test in `UndecidableCaseScenarioTest` | History that must publish nothing | History that must be published |
|---|---|---|
| `slowRemovalOfTheRootEqualsDeletesBeforeItsRemoval`, and the slow cases of `DeleteScripts.removeRoot` | `rm -r` removes a file every 0.9 s, and reaches `.flette` after 108 s. | A job removes the same files at the same times, and stops. |
| None of its own | A move to a slow disk removes a file every 3 or 5 s. | A user deletes the first of them, and waits for the acknowledgement. |
| `restoreWithoutThePrivateDirectoryEqualsAnUndoFromTheBackup` | A tool restores old files without `.flette`. | A user copies the same files back on purpose. `StalledRestoreScenarioTest.filesWithoutThePrivateDirectoryAreEdits` makes the same system calls. |
| `restoreThatDeletesFirstEqualsADeleteBeforeARestore` | `rsync --delete-before` removes a file, and starts writing 10 s later. | A user deletes that file. |
| `stalledRestoreEqualsASaveThroughAnOpenHandleBeforeARestore` | A restore stalls for 5 minutes in one file. | After an undo, an application truncates that file and keeps it open. |

**Evidence that does not separate them.** The order of the removals is that of a directory listing in both, and an emptied directory is removed in both.
An open descriptor of the root would identify `rm`, but no file manager, and cannot be seen for another user's process. Old modification times are kept by
a user's copy too, and dropped by some tools.

**Fix.** None. Holding such changes without limit stopped syncing in daily use, which is the worse bug. Delaying every delete by the full 30 s would
cover the second and fourth rows for a few files, but not the same tools on a larger tree, and would add 30 s to every delete and its wait.

`DeleteScripts.removeRoot` tolerates only the files that were removed over 30 s before the end, at up to 100 entries in 30 s.

The tests run these [pairs of histories](../undecidable-cases.md#restores).
