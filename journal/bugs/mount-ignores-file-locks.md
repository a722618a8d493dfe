# Locks were not shared between the mount and the working copy

**Found by.** An independent tester (a model), with `mount_ignores_file_locks.py`.

**Symptom.** Two programs wrote one SQLite database through both paths, and a committed row was lost.

**Cause.** The kernel keeps locks per inode, and the mount has its own.

**Fix.** While a file is open for writing in the mount, the mount holds both kinds of lock on the whole real file. If another process has one, the open fails with
`EBUSY`, before any truncation.

**Rejected.** Forwarding each lock: jfuse has no such operation, and the two page caches would still break a shared mapping.

**Cost.** A file cannot be locked in the working copy while it is open for writing in the mount. Readers in the mount take no lock there.

**Tests.** The script.
