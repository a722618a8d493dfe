# Without a daemon, an overwrite in the mount deleted the file

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `tar -x` over a downloaded file removed it, and failed to create the new one. The delete was published. 045537e3 does the same.

**Cause.** A delete needed no daemon, but the lookup of a vacant name does, since an absent file may have it.

**Fix.** A delete first makes that lookup, and fails with it.

**Cost.** One request per delete. Nothing can be deleted in the mount without a daemon, and one that stops between the two calls still leaves the delete.

**Tests.** `mount_overwrite_without_daemon_deletes_file.py`.
