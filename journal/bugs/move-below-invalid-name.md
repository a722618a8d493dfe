# A move into a subdirectory of a blocked directory was published as a delete

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A file that was moved to `M\xe5ling/2027/`, below a name that is not UTF-8, was deleted on the other devices.

**Cause.** A delete waits if a blocked path has changed at the same time. Only the blocked entry's own change time was read, and on
Linux its subdirectories have no watch.

**Fix.** The probe reads the latest change time of all directories in the blocked tree, by their undecoded names.

**Cost.** A listing of every directory in the blocked tree, every 10 s and before deletes. The first fix stopped after 50,000 entries,
which it read one by one; the types in the listing now skip the files. A directory that the daemon could never list has [its own rule](move-below-unlistable-directory.md).

**Test.** `LinuxFileSystemTest.treeChangeTimeShowsAMoveBelowInvalidNames`, `treeChangeTimeShowsAMoveIntoALargeTree` and `move_published_as_delete.py`.
