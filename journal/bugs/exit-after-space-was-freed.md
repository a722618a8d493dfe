# A daemon exits when its disk fills

**Found by** the promise checker, in the plan with full disks, on 13477fa: one exit in eight full disks of a device.

**Symptom.** The daemon logged that it restarts, printed `No space left on device` and exited with code 1. No version was lost.

**Cause.** The JDK reports a failed write as a plain `IOException`, and `DiskSpace` then decided by the free space at the time
of its check. `Daemon.stopForRestart` writes the daemon's file, closes the node, which can free space, and checks only then. This sequence
was read from the log and the code; the exit itself was not reproduced.

**Fix.** The system's message for `ENOSPC` counts as a full disk, whatever is free by then. SQLite's general I/O errors and
translated messages still depend on the free space.

**Cost.** None.

**Test.** `FullDiskCauseTest`, with a real error from `/dev/full`. The plan passed on 3e75902, as it had on an earlier commit without the fix.
