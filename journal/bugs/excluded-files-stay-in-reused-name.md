# Excluded files stayed behind if a renamed directory's name got the same children

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With the daemon stopped, `mv Current Archive; cp -r Template Current` left the excluded `Current/Scans` in the new project.

**Cause.** Applications save bundles in this way, so a directory whose old name has a former child's name was no move.

**Fix.** It is one if the new directory was born over 1 s after the renamed one last changed, as a running daemon would have decided.

The first version also moved the row of a file that had just been moved into the new directory, which published a wrong move and its reversal. The
simulator found that (seed 800077 of c8c2f15; `PendingRenameScenarioTest.fileThatIsMovedIntoTheOldNameDoesNotMoveWithTheDirectory`).

**Limit.** Within 1 s, or if the renamed directory's entries change afterwards, the evidence is that of a bundle's save: `mv B B.old; mkdir B`
and the same file names again. There the excluded files must stay in `B`, or the removal of `B.old` would take them out of the document. No fix is possible.
[A test](../undecidable-cases.md#renames) runs both histories.

**Test.** `FollowUpScenarioTest.excludedFilesFollowARenameWhoseOldNameGetsTheSameChildren` and `excluded_files_stay_in_reused_name.py`.
