# A large move was published as deletes

Found by an independent tester (a model). After 133,000 files were moved, thousands were deleted before their new names appeared,
and concurrent edits stayed at the old names. Three seeds had shown a single such delete.

**Cause.** Timeouts of 5 and 45 s decided that a file had no new name, even while the scan was paused or the target unreadable.

**Fix.** Each half waits for a `DetectionBarrier`: a flush of the watcher, and the end of the scans that it leads to, including
the deferred ones. A delete costs one flush more, and waits for a running full scan. The wait has [no timeout](timeouts-decide-the-order.md).

**Test.** `FullQueueScenarioTest.largeMoveTakesConcurrentEditsAlong` and `large_move_publishes_deletes.py`.
