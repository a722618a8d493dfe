# A spooled save got the time of a later rename or replacement of its directory

**Found.** By two independent testers (models). `restore --at` then returned an older save, or deleted a file that had existed.

**Cause.** A file keeps its change time when its directory moves in, so its time is raised to the directory's arrival. That also applied to saves from before the move.

**Fix.** The change time of the spool's copy bounds the arrival: the file was in the folder then.

**Test.** `OfflineHistoryScenarioTest.newFileKeepsItsTimeAfterTheRenameOfItsNewDirectory` and `savesKeepTheirTimesAfterTheReplacementOfTheirDirectory`;
the scripts `offline_save_gets_rename_time` and `spooled_save_gets_replacement_time`.
