# Starting over emptied the folder on every device if ignored files stayed

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With the daemon stopped, a user removed `state/` and all 300 synced files, and kept an ignored directory of 250 files. The 300 were deleted everywhere.

**Cause.** `EmptiedRootCheck.countEntries` counts every entry on disk, also ignored, withheld and new ones, against the number of recorded rows.

**Fix.** Neither count includes what the stored rules ignore. New files that are not ignored still count as remaining.

**Cost.** None known.

**Tests.** `EmptiedRootScenarioTest.ignoredFilesDoNotCountAsRemaining`; `start_over_with_ignored_files.py`.
