# The mount forgets that a download is unread

**Found by.** An independent tester (a model), with `mount_forgets_unread_download.py`.

**Symptom.** A rename or `chmod` in the mount downloads a file that no program reads. Then it is evicted, a colleague changes its mode or time, or the mount restarts.
An overwrite replaces that version with no conflict, as in a full working copy. The history keeps it. The manual promises a conflict (BR3).

**Cause.** `UnreadFiles` is in the mount's memory, by inode, size and time. An eviction stores the row as a base that the user has seen.

**Failed attempt.** The mount stored the daemon's mark at the rename, and withdrew it at a read. The cases `chmod` and `remount` passed, and `eviction` still failed, since the mark ends with the row.
By reading, nothing would withdraw that mark after a remount or for a read in the working copy, so ordinary edits of a file that was read would conflict. It was not kept.

**Open.** The daemon would have to keep the flag with the row and its eviction, and end it at any read. That changes the stored rows.

**Cost.** None, since the code is unchanged.

**Test.** That script, an expected failure.
