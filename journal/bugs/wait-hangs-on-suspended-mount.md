# `flette wait` ignores its timeout while the mount is suspended

**Found by:** an independent tester (a model).

**Symptom:** While `flette mount` was suspended, as by Ctrl-Z, `flette wait --timeout 10` printed nothing and did not end.

**Cause:** `WaitCommand` calls `MountTable.flushMounts` before its timeout starts. The `open` of the mount point waits for the
mount's process.

**Fix.** Open.

**Tests:** `regressions/files/wait_hangs_on_suspended_mount.py`.
