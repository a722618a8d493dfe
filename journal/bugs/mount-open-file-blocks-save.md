# An open file in the mount was unusable after a remote delete or an eviction

**Found by.** An independent tester (a model), with `mount_open_file_blocks_save.py`.

**Symptom.** `fstat` gave `ENOENT`, a save `EIO` or `EBUSY`, and an evicted file could not be opened again.

**Cause.** The kernel asks for the status by path, and the mount ignored the descriptors of a missing path. It took every other inode for another version.

**Fix.** An open file has precedence in `stat`. Read-only descriptors are redirected to a second download with equal bytes, and to the file of a save in place.

**Cost.** The name of a deleted file passes `stat` until its close. A second download of an open file is compared with the first.

**Tests.** The script; `mount_model.py`.
