# A wait misses a mapped write in the mount

**Found by:** an independent tester (a model).

**Symptom:** A program wrote to a shared mapping of a file in the mount. `flette wait --until acknowledged` succeeded, and the
desktop kept the former bytes.

**Cause:** From reading: the dirty pages belong to the mount's inode until the kernel writes them back, and nothing flushes the
mount at a wait.

**Fix.** Open.

**Tests:** `regressions/files/mount_wait_misses_mapped_write.py`.
