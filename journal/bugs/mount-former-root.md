# A mount kept writing to the former root of its folder

**Found by.** An independent tester (a model), with `mount_writes_to_former_root.py`.

**Symptom.** After a move of the folder, the mount showed old files, and its saves were never published.

**Cause.** It read the root once.

**Fix.** Each call checks that `device.conf` still has that root, and fails otherwise.

**Rejected.** Ending the mount: saves would then silently go to the empty mount point.

**Cost.** One `stat` per call. Not measured.

**Tests.** The script.
