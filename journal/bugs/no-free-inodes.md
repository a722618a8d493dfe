# A daemon exited on a disk without free inodes

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A device exited at its start with `SQLITE_CANTOPEN`, so its saves stayed local after inodes were freed.

**Cause.** SQLite does not report the errno, and the check for a full disk counted only bytes.

**Fix.** A local Linux file system with fewer than 16 free inodes has no usable space. The daemon then retries as on any full disk, and downloads and servers see the same value.

**Test.** `start_without_free_inodes.py`.
