# A rename and its reversal lost to a concurrent delete in some orders

**Found.** By `OfflinePropertyScenarioTest`, on 4 of 450 seeds. Whether the file survived depended on which device was offline.

**Cause.** The deleter took any location at its own path for one that it had applied. And an offline renamer published nothing for a file that was back in place.

**Fix.** A removal records the file's dots, so a location that is merged later is concurrent with it. The renamer publishes a location from the path to itself.

That missed a delete which was detected only after the merge, as after a restart or with late watch events: no install looks at a file
that stays in place. Such a location is now stored as unconfirmed until a flush of the watcher and the scans have found every earlier removal.

**Rejected.** Letting the delete always win is also independent of the order, but replaces a location that its user never saw.

**Cost.** One record per file for an offline rename and its reversal. Each reader flushes its watcher once, which a sync wait covers. A delete
between the merge and the end of that flush counts as concurrent, so the file returns.

**Test.** `QueuedDeleteScenarioTest.fileThatIsRenamedAndRenamedBackSurvivesADelete` and `directoryThatIsRenamedAndRenamedBackSurvivesADelete`, in four schedules,
and `ReversedRenameScenarioTest`.
