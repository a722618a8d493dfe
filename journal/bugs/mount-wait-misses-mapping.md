# A wait missed a write through a mapping in the mount

**Found by.** An independent tester (a model), with `mount_wait_misses_mapped_write.py`.

**Symptom.** `flette wait` succeeded, and colleagues kept the former bytes.

**Cause.** The dirty pages belong to the mount's inode until the kernel writes them back.

**Fix.** The command first calls `syncfs` on its home's mounts. A wait through the API does not.

**Cost.** A stopped mount process blocks `flette wait` beyond its timeout.

**Tests.** The script.
