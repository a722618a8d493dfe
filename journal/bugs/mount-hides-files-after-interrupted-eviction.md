# The mount hides evicted files after a crash

**Found by:** an independent tester (a model).

**Symptom:** The daemon was killed during an eviction. Right after its start, the mount omitted the evicted files without an
error. `mv` out of the mount exited with 0, and deleted up to 38 files on every device that it had not copied. An append created a
file of only the new line, in conflict with the former version.

**Cause:** From reading: `AbsentEntries.hasRow` takes a row without a running eviction for a file on disk. The rows of the
interrupted batch remain until the start's scan reaches their directory, and the API answers before that.

**Fix.** Open.

**Tests:** `regressions/files/mount_hides_files_after_interrupted_eviction.py`.
