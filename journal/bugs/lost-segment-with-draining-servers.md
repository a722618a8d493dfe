# A lost segment was not published again while 3 servers drained

Found by an independent tester (a model).

**How it showed.** The commit was retried without end.

**Cause.** A segment is lost if all servers but 2 lack it, and a write never asks a draining server.

**Fix.** After a failed round, the publisher asks the draining servers for the ranges.

**Cost.** None.

**Test.** `LostSegmentScenarioTest.segmentIsPublishedAgainWhileThreeServersDrain`.
