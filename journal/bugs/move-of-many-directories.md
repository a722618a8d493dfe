# Moving 10,000 directories blocked the event loop

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After `mv project/* archive/` the device lost all its connections, and nothing was acknowledged for 75 s.

**Cause.** Each renamed directory filtered the whole task table three times, and one loop task handled up to 256 renames.

**Fix.** `PathTable` also keeps its tasks in path order, so a rename visits only those below its two paths.

**Cost.** One tree node per task.

**Test.** `move_many_directories.py`. The simulator's time does not include computation, so no scenario shows it.
