# A full queue left directories without a watch

Found by an independent tester (a model). After a restart with 133,000 queued files, offline saves in an unrelated directory were
not spooled.

**Cause.** A directory gets its watch when it is listed, and the listings paused while the queue was full.

**Fix.** Listings never pause. With a full queue they take saves, directories and the other halves of queued renames, and leave
the rest to a later scan of that directory. Directories beyond the limit are therefore listed at least twice, and each has a task.

**Test.** `FullQueueScenarioTest.offlineSavesAfterARestartReachTheHistory` and `offline_saves_with_full_queue.py`. The scenario
sets a low limit, which the old code could not.
