# A copy of a claimed file is read-only on every device

**Found by.** An independent tester (a model), with `copy_of_claimed_file_stays_read_only.py`. 0b4be7ca passes the cases `tar` and `renamed_original`, so those are regressions of d774b5d2. It fails `renamed_copy` too.

**Symptom.** The claim's mode is published with a copy that `tar` has made, whose original is renamed at once, or that is itself renamed at once.

**Cause.** By reading: `ProtectedFile.isOriginalOf` requires an equal time in nanoseconds, which `tar` truncates. Otherwise it requires that the copy's change time is that of its last write, and that the original shows a read at its recorded path. A rename defeats either.

**Fix.** A copy is far more common than a file with equal bytes that a user makes read-only before its capture, so missing evidence now lifts the mode. A time up to 2 s before the
original's counts as copied. A change time counts as a `chmod` only if it is later than the directory's modification time, which a rename sets too. A renamed original counts as read.
That also covers `rsync`. The first version judged the captured metadata, and once undid a `chmod` in the script of the earlier bug, so it is now read again. A copy that is renamed between its capture and that read is examined at its new path.

**Cost.** See [the earlier bug](claim-lifts-read-only-of-new-file.md).

**Open.** A tool that sets the mode last, in place, and keeps no time makes the same system calls as a user's `chmod`. Its copy stays read-only: `--late-mode`.
The other half of that pair is `later_tick.dwg` in `claim_lifts_chmod_of_copy.py`, and the stricter mode wins. Marking the claim's mode with the sticky bit, which such a tool copies and `chmod 444` clears,
was rejected: macOS refuses it for files, Windows has none, and `chmod a-w` keeps it.

**Tests.** The script, and `claim_lifts_read_only_of_new_file.py` with and without `rsync`.
