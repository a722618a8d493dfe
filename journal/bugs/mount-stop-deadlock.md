# A killed mount could block its mount point forever

**Found by.** An independent tester (a model), with `mount_stop_deadlocks.py`.

**Symptom.** A thread stayed in state D, and only a forced unmount ended it.

**Cause.** The process polled its own mount point with `stat`. Its exit killed the worker that had taken that request.

**Fix.** It polls `/proc/self/mounts` for its unique source name. jfuse still probes the mount once at the start, before "is mounted" is printed.

**Cost.** None.

**Tests.** The script; `mount.py` checks that the idle process never waits for its own mount.
