# A mount that was killed inside a rename deleted the open target

**Found by.** A model, by reading.

**Symptom.** The target was deleted on every device, and the source kept its name.

**Cause.** libfuse renames an open target to a hidden name, and then renames the source. The first call equals that for a delete, so the mount removed the file at once.

**Fix.** The file leaves the working copy when the system call has ended: at the next lookup, at its close, or after 0.5 s. A rename cancels that.

**Rejected.** `hard_remove` breaks `fstat` of a deleted file. `/proc/PID/syscall` names the call, but needs the right to trace the caller.

**Cost.** A crash within 0.5 s can undo the delete of an open file. The old window remains if another process makes a lookup while the mount stalls for 20 ms between the two calls.

**Tests.** `mount_kill_deletes_rename_target.py`.
