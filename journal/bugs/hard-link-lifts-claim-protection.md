# A second hard link makes a claimed file writable

**Found by.** An independent tester (a model), with `hard_link_lifts_claim_protection.py`.

**Symptom.** After `cp -al`, a file that a colleague has claimed is writable on that device for the rest of the claim.

**Cause.** `ProtectedFiles` took the other name for the target of a move. It lifted the mode there, and then took the writable inode for its user's override.

**Fix.** An unclaimed name keeps the mode while it shares its inode with a claimed one.

**Cost.** The other name is read-only on that device during the claim. From the code: one `stat` per claimed path for such a name.

**Open.** The tester also saw it with a link in another synced folder, which the fix does not reach. By reading, an install over the other name lifts the mode too. Neither was attempted.

**Tests.** The script; with `--other-folder` it is the expected failure.
