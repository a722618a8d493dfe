# An overwrite in the mount deletes the file while no daemon runs

**Found by.** An independent tester (a model), with `mount_overwrite_without_daemon_deletes_file.py`. 045537e3 has it too.

**Symptom.** `tar -x` overwrites a downloaded file while the daemon is stopped. It reports an I/O error, and the next start deletes the file on every device.

**Cause.** `OverlayTree.deleteFile` needs no daemon for a file that was read. The lookup before the creation asks the daemon for an absent entry, and fails.

**Fix.** [The fix's record](mount-overwrite-without-daemon.md) has the rule, its cost and the test.
