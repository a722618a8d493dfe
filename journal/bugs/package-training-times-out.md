# `bin/package` failed on a loaded machine

**Found by.** A run of the installation test under load.

**Symptom.** "The runtime failed the training", although the runtime was complete.

**Cause.** The training of the start-up cache waits at most 30 s for 6,000 files to sync. A user's first command then only starts without the cache, but `bin/package` takes the failure for a broken runtime.

**Fix.** `bin/package` passes a timeout of 15 minutes.

**Cost.** From the code: a training that really hangs delays the build by that long.

**Test.** `package_training_times_out.py`, with a mock runtime whose training needs 10 minutes.
