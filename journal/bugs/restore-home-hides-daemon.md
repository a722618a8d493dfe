# Commands did not find a daemon whose home was restored under it

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After `tar -x` over the home, `status` said that no daemon ran, and a second one could not start.

**Cause.** The daemon held its lock on a file that had been replaced.

**Fix.** Every 2 s it compares `run/lock` and `run/daemon.json` with what it wrote, and renews them.

**Cost.** One `stat` and one small read every 2 s.

**Test.** `regressions/load/restore_home_hides_daemon.py`.
