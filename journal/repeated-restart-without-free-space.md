# Open: a server on a disk that another program keeps filling fails its seventh start

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Before each restart another program takes all free space. The seventh start exits with "No space left on device".

**Cause.** A start releases all of `data/reserve` and takes back half of the free space, so the reserve halves each time.

**Fix.** None was attempted.

**Test.** `regressions/load/repeated_restart_without_free_space.py`, an expected failure.
