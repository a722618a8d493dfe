# A slow save in a copied working copy is undone

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A working copy is moved with `cp -a`. Before the daemon starts, the user saves a file's former content, and the program renames its temporary file 0.2 s after the
last write. The version or queued draft that this save replaced returns on every device, with no conflict. 77487081 has the same code.

**Cause.** `FileMatcher.postdatesCopy` requires a change time within 100 ms of the modification time, to exclude [an incremental mirror](save-after-copy-matches-old-version.md).
A later rename or `chmod` exceeds that.

**Fix.** Open.

**Test.** `slow_save_after_copy_is_undone.py`.

**Cost.** None, since the code is unchanged.
