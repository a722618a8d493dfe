# Locks in the mount and in the working copy do not exclude each other

**Found by:** an independent tester (a model).

**Symptom:** One program had an SQLite write transaction at the path that `flette open` prints. A second program committed a row
to the same file through the mount. That row was then gone on every device, and the first program's commit failed although its row
stayed.

**Cause:** From reading: `MountOperations.supportedOperations` has no lock operations, so the kernel keeps `fcntl` and `flock`
locks on the mount's inode alone.

**Fix.** Open.

**Tests:** `regressions/files/mount_ignores_file_locks.py`.
