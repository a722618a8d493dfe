# A suspended mount blocked `flette wait`

**Found by.** A reviewer (a model), with `wait_hangs_on_suspended_mount.py`.

**Symptom.** The command ignored its timeout.

**Cause.** A regression of [the flush of the mounts](mount-wait-misses-mapping.md), which had no timeout.

**Fix.** A child process makes the call, and the wait fails at its timeout.

**Cost.** One process per mount and wait.

**Tests.** The script.
