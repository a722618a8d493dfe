# A program that keeps filling the disk takes the home's reserve

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a log writer has retried on a full disk for 15 s, `run/reserve` is empty, the daemon restarts every 2 s, and an exclusion fails with ENOSPC.

**Cause.** `HomeReserve.runWithReserve` releases the whole reserve for each automatic restart, and the writer takes that space.

**Fix.** Open; nothing was built. Releasing slices with a backoff only delays the loss, and a floor for commands leaves the daemon unable to start and apply them.
The cause goes away if a start with suspended folders needs no new block: `run/daemon.json` and the store of the settings still do.

**Tests.** `files/busy_writer_takes_home_reserve.py`, which is expected to fail.
