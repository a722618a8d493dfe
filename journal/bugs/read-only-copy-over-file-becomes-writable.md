# The copy of a read-only file became writable during a claim

**Found by.** An independent tester (a model), on real processes. A regression of 9f385e8b, which no release has.

**Symptom.** `frozen.dwg` is a read-only `cp -p` of `plan.dwg`, which a colleague claims. A copy of `frozen.dwg` over an existing file was writable on every device.

**Cause.** `ProtectedFile.mayBeOriginalOf` accepts equal bytes and time, although the unclaimed read-only file explains the mode as well.

**Fix.** 13346a3d undid the use of that test for a copy over a file. [The bug that it had fixed](claimed-file-copied-over-existing-file.md) is open again.

**Test.** `read_only_copy_over_file_becomes_writable.py`.
