# A second hard link makes a claimed file writable

**Found by.** An independent tester (a model), with `hard_link_lifts_claim_protection.py`.

**Symptom.** After `cp -al`, a file that a colleague has claimed is writable on that device for the rest of the claim.

**Cause.** `ProtectedFiles` took the other name for the target of a move. It lifted the mode there, and then took the writable inode for its user's override.

**Failed attempt.** In 9f385e8b an unclaimed name kept the mode while it shared its inode with a claimed one, and the script passed. But that name had no entry of its own, so a save there
that keeps the mode, as by `sed -i`, published a read-only file on every device for good. Another tester (a model) showed that with `saved_hard_link_publishes_claim_mode.py`, and the change was undone.
It had also missed a link in another synced folder (`--other-folder`), and a colleague's save at the other name (that script's `--remote`).

**Open.** Listing the other name as protected would explain its successor, but was not tried.

**Cost.** None, since the code is unchanged.

**Tests.** `hard_link_lifts_claim_protection.py`, an expected failure; `saved_hard_link_publishes_claim_mode.py` guards against the attempt's bug.
