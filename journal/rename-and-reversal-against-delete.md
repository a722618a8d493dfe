# A rename and its reversal lost to a concurrent delete in some orders

**Found.** By `OfflinePropertyScenarioTest`, on 4 of 450 seeds. Whether the file survived depended on which device was offline.

**Cause.** The deleter took any location at its own path for one that it had applied. And an offline renamer published nothing for a file that was back in place.

**Fix.** A removal records the file's dots, so a location that is merged later is concurrent with it. The renamer publishes a location from the path to itself.

**Rejected.** Letting the delete always win is also independent of the order, but replaces a location that its user never saw.

**Cost.** One record per file for an offline rename and its reversal. A delete that is found only after both renames were merged, as after a restart, still wins.

**Test.** `QueuedDeleteScenarioTest.fileThatIsRenamedAndRenamedBackSurvivesADelete` and `directoryThatIsRenamedAndRenamedBackSurvivesADelete`, in four schedules.
