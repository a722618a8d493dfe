# Concurrent selection commands lost changes

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Four `folder selection add` commands at once exited with 0, and `device.conf` had only some of the paths, or a
repeated key.

**Cause.** Each read, changed and wrote the file without a lock.

**Fix.** Every writer, also the daemon, holds `run/config-lock` from its read to its write.

**Cost.** None measured.

**Test.** `regressions/files/concurrent_folder_commands.py`.
