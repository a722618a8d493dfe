# `discard` never returned with a full queue

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A read-only device had 133,000 local changes. The command discarded nothing, even for one file.

**Cause.** It waited for all scans. A full queue defers scans until it shrinks, and on a read-only device only a discard shrinks
it.

**Fix.** The command works in rounds. Each waits only for the scans that are not deferred, discards what is queued, and admits
more deferred directories below its path.

**Cost.** During a discard the queue can exceed its limit by the files of 128 directories.

**Test.** `FullQueueScenarioTest.discardEndsOnAReadOnlyDevice` and `discard_with_full_queue.py`.
