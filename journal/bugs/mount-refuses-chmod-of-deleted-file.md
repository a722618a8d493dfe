# In the mount, `fchmod` of a deleted file fails

**Found by.** An independent tester (a model).

**Symptom.** `fchmod` of a file that is deleted and still open fails with ENOENT. `fchown` and `futimens` took the same code path.

**Cause.** libfuse passes the file's hidden name, which the working copy does not have.

**Fix.** Those calls use a descriptor of that name.

**Cost.** None for other files.

**Test.** `mount_refuses_chmod_of_deleted_file.py`.
