# A copy of a claimed file is read-only on every device

**Found by.** An independent tester (a model), with `copy_of_claimed_file_stays_read_only.py`. 0b4be7ca passes the cases `tar` and `renamed_original`, so those are regressions of d774b5d2. It fails `renamed_copy` too.

**Symptom.** The claim's mode is published with a copy that `tar` has made, whose original is renamed at once, or that is itself renamed at once.

**Cause.** By reading: `ProtectedFile.isOriginalOf` requires an equal time in nanoseconds, which `tar` truncates. Otherwise it requires that the copy's change time is that of its last write, and that the original shows a read at its recorded path. A rename defeats either.

**Fix.** Open.
