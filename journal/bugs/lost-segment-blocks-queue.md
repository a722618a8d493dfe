# A lost segment and a queued delete waited for each other

**Found.** By an independent tester (a model). A file was renamed to a backup name offline, and the servers lost the prepared segment of the new name.
The queue never drained.

**Cause.** The delete of the old name waits until that commit has left the outbox. The commit stayed there until all earlier changes were published, including that delete.

**Fix.** `LostSegment` waits only for the replacements of its own paths.

A related loss was found by reading: the spooled copy of a lost save was deleted if a colleague had already replaced that version. It now moves to `.flette/discarded`.

**Test.** `LostSegmentScenarioTest.segmentThatAQueuedDeleteWaitsForIsPublishedAgain`, `spooledSaveThatAColleagueHasReplacedMovesToTheDiscardedFiles`, `lost_segment_blocks_queue.py`.
