# A mount that was killed inside a rename deleted the open target

**Found by.** A model, by reading.

**Symptom.** The target was deleted on every device, and the source kept its name.

**Cause.** libfuse renames an open target to a hidden name, and then renames the source. The first call equals that for a delete, so the mount removed the file at once.

**Fix.** The file leaves the working copy when the system call has ended: at the next lookup, at its close, or after 0.5 s. A rename cancels that.

**Regression.** A crash within those 0.5 s undid the delete of an open file. The mount lets the kernel cache nothing, so the lookups of the calling thread tell the calls apart:
a rename looks up its source right before its target, and a delete checks the access to the parent. After the latter the file now leaves at once. Any other sequence keeps the delay.

**Rejected.** `hard_remove` breaks `fstat` of a deleted file. `/proc/PID/syscall` names the call, but needs the right to trace the caller.

**Cost.** From the code: eight paths in memory for each of 1,024 threads. The order of the lookups is no interface of the kernel; the test checks both. The old window remains if another process makes a lookup while the mount stalls for 20 ms between the two calls.

**Tests.** `mount_kill_deletes_rename_target.py`.
