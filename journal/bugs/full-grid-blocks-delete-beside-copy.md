# On a full grid, a queued copy blocks the delete of its original

**Found by.** An independent tester (a model), on real processes. 77487081 publishes the delete in about 1 s; c90700b3 is the cause.

**Symptom.** The grid is full. A user runs `cp -a Archive Copy`, which stays queued, and later deletes `Archive` to make room. The delete is not published,
and `status` does not name it. Deleting `Copy` too did not release it within 20 s.

**Cause.** `CaptureSteps` makes a delete depend on the last save with its size, time and bytes (`streamCapturedCopies`), however long ago that was captured. Full servers refuse the save.

**Fix.** That change is undone, so [its bug](delete-precedes-new-inode.md) is open again.

**Cost.** None beyond that bug: a delete does no further work.

**Test.** `full_grid_blocks_delete_beside_copy.py`.
