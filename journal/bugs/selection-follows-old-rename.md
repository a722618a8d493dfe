# A join or a rebuild replayed old renames into the selection

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `folder join --include Current` selected `Issued 2026`, which had that name long before, and removed today's
`Current` from the disk.

**Cause.** The selection followed every merged move of a directory.

**Fix.** It ignores a move that is older than the index and does not arrive live, unless the log of shown versions proves that the
working copy had that very directory. The moves of one merge apply simultaneously: a merge is in path order, so after `mv Current
Old; mv Next Current` a selected `Next` had become `Old`.

**Attempts.** The state of the rebuild seemed to mark the replay. An empty working copy ends its rebuild before the log is merged,
so the time of the move decides.

The time alone then skipped a rename that was made before the join and published after it, as another independent tester (a model)
found. It now counts only until the index's first barrier, which the metadata records. That tester also found that the log of shown
versions was ignored after a move to another disk (`selectionFollowsARenameThatPrecedesTheJoinAndIsPublishedAfterIt`,
`selectionFollowsARenameDuringAMoveToAnotherDisk`).

**Cost.** An excluded directory that is renamed while the index is lost keeps its old rule, because the working copy never showed
it.

**Test.** `FollowUpScenarioTest.newDeviceKeepsTheSelectedNameOfAnEarlierRename`,
`rebuildFollowsOnlyTheRenamesOfTheDirectoryThatItShowed`, `selectionDoesNotFollowTheDirectoryWhoseNameItsOwnTakes`,
`selection_follows_old_rename.py` and `selection_changes_after_lost_index.py`.
