# A rename and a delete replaced a colleague's unseen rename

**Found.** By an independent tester (a model). A laptop renamed an entry and deleted it, both offline. The colleague's renamed
entry vanished everywhere.

**Cause.** The laptop merged the colleague's move, replaced it with its own, and then deleted a file that had no unapplied move.

**Fix.** Before a move is sealed, the delete of its file is compared with the merged moves at the path that the user started from.
If it loses, neither is published. Spooled saves of that file are published as those of a separate file, so that they replace
nothing.

**Wrong guesses.** Dropping the move of every deleted file compared the delete with the ancestors of the wrong path. The property
test found a file that survived in only two of four schedules.

**Test.** `QueuedDeleteScenarioTest.renamedEntrySurvivesARenameAndDelete`; `OfflinePropertyScenarioTest`; the regression case
`rename_against_rename_and_delete`. Still open: a file that is renamed and renamed back survives a concurrent delete only in some
orders, because a location at the deleter's own path counts as applied (`fileThatIsRenamedAndRenamedBackSurvivesADelete`, an
expected failure).
