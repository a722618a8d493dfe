# After a restored or copied home, a new file or an edit brings back a renamed directory

**Found by.** An independent tester (a model), on real processes, first in a recorded run under faults. 045537e3 has it too.

**Symptom.** A colleague had renamed `Draft`. The laptop's home was restored, or copied as to a new disk, and its user changed `Draft` before the daemon started.
All 10 new files stayed in a second `Draft`, on every device. So did 9 of 10 edited files, which the renamed directory then lacked. Where the edit did follow,
an empty `Draft` could remain. A stopped device without a restore puts all of them in the renamed directory.

**Cause.** By reading: the rebuild installs the rename while the changed files are still `Unmatched`, so the old directory's removal ends with `NOT_EMPTY`.
After `DETACH_DELAY`, `InstallRules.isLeftoverDirectory` takes its nodes away, and the files that the search of the history releases later are captured in a new directory.
`DetectionBarrier.hasListedFolder` and `requestGeneration` exempt a rebuild from the waits of `UncapturedChanges`.

**Fix.** Open.

**Tests.** `new_file_after_restore_misses_rename.py`.
