# A wait missed a write through a mapping in the mount

**Found by.** An independent tester (a model), with `mount_wait_misses_mapped_write.py`.

**Symptom.** `flette wait` succeeded, and colleagues kept the former bytes.

**Cause.** The dirty pages belong to the mount's inode until the kernel writes them back.

**Fix.** The command first calls `syncfs` on its home's mounts. So does a wait through the API, which the first fix had left out.

**Cost.** One child process per mount. The first version made the call itself, and a reviewer (a model) showed with `wait_hangs_on_suspended_mount.py` that
a suspended mount then blocked the command beyond its timeout.

**Tests.** The script.
