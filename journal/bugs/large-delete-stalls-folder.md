# A job that appended to a log held a large delete

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a delete of 133,000 files, no delete or import was published for as long as a job wrote its log 30 times a
second.

**Cause.** With a full queue every watch event counted as a possible removal, which extended the delete burst. The waiting deletes
kept the queue full.

**Fix.** Only the removal of an indexed file extends a burst.

**Cost.** None measured.

**Test.** `FullQueueScenarioTest.jobThatAppendsToALogHoldsNoLargeDelete` and `large_delete_stalls_folder.py`.
