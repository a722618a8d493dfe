# A program that keeps filling the disk takes the home's reserve

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a log writer has retried on a full disk for 15 s, `run/reserve` is empty, the daemon restarts every 2 s, and an exclusion fails with ENOSPC.

**Cause.** `HomeReserve.runWithReserve` releases the whole reserve for each automatic restart, and the writer takes that space.

**Fix.** A series of failing restarts gets 1 MiB of the reserve. The rest waits for a command: after a change of the configuration, the daemon uses it to open its folders.
The first attempt started with suspended folders then, so the exclusion succeeded and freed nothing.

**Cost.** Once that 1 MiB is lost the daemon has no API, so `flette free` needs a preceding change of the configuration or a restart. A command that runs while the writer is still active can lose the rest.

**Tests.** `files/busy_writer_takes_home_reserve.py`.
