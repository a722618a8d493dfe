# A save that keeps the size and time replaces an unread version in the mount

**Found by.** An independent tester (a model), with `mount_save_with_equal_time_hides_conflict.py`. 77487081 passes.

**Symptom.** `touch -r SOURCE a.txt; cp -p SOURCE a.txt` replaces a version of equal size that no program has read, with no conflict. The history keeps it.

**Cause.** By reading: since 090ed222, `UnseenVersions.precedesMark` takes a capture with the marked inode, size and modification time for an earlier change, whatever its change time.

**Fix.** A later change time is a later change.

**Cost.** By the code, a `chmod` between such a mark and the capture of an earlier append can give a needless conflict. Not measured.

**Test.** That script.
