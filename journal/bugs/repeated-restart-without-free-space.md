# A server on a disk that another program keeps filling failed its seventh start

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Before each restart another program takes all free space. The seventh start exited with "No space left on device".

**Cause.** A start releases all of `data/reserve` and took back half of the free space, so the reserve halved each time.

**Fix.** The reserve keeps at least 1 MiB. It is filled after the last write of a start, and again after a stop.

**Attempts.** Taking back all space inside the start left none for the daemon's address file. Filling only after the start lost
the 32 KiB that each stop frees.

**Cost.** On such a disk the running server has no free byte for its index, and shows as failing.

**Test.** `regressions/load/repeated_restart_without_free_space.py`.
