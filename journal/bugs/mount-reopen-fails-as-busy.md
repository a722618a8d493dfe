# In the mount, an open for writing fails with EBUSY during another close

**Found by.** An independent tester (a model), with `mount_reopen_fails_as_busy.py`.

**Symptom.** Three shells append to one file in the mount. 20 to 40 of 30,000 opens fail with "Device or resource busy", although no program has a lock.

**Cause.** `FileLocks.removeWriter` closed only its duplicate of the descriptor. The writer's own still had the open file description and its locks, until its later close.

**Fix.** It releases both locks explicitly.

**Cost.** Two more system calls for the last close of a written file.

**Tests.** `FileLocksTest`, and the script.
