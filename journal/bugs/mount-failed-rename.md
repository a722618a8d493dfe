# A failed rename in the mount deleted its open target

**Found by.** An independent tester (a model), with `mount_failed_rename_deletes_target.py`.

**Symptom.** Offline, `mv revised.dwg plan.dwg` failed, and the open `plan.dwg` was deleted everywhere.

**Cause.** libfuse renames an open file to `.fuse_hidden*` both for an unlink and before a rename over it. The mount deleted the file at that call.

**Fix.** `HiddenFiles` moves the file to `.flette/mount`. If the same thread continues with a rename before any lookup, which every new system call begins with, the file
first returns. So the rename has its target, and a failure changes nothing.

**Rejected.** `hard_remove` makes `fstat` of a deleted file fail. Deferring the delete needs a timer, and cannot report its error. The request has no operation code that
libfuse exposes.

**Cost.** Two more renames per save over an open file. A new directory in `.flette`. A kill of the mount between the two calls, microseconds apart, still deletes the
target.

**Tests.** The script; `mount_model.py`.
