# A save at a hard link of a claimed file published the claim's mode

**Found by.** An independent tester (a model), on real processes. A regression of 9f385e8b, which no release has.

**Symptom.** After `cp -al Model Variant`, a colleague claimed `Model/plan.dwg`. `sed -i` on `Variant/plan.dwg` then made that file read-only on every device, for good.

**Cause.** `ProtectedFiles.updateFiles` left the link read-only without an entry for its path, so nothing explained the mode of the new inode.

**Fix.** 96704dc1 undid that change. [The bug that it had fixed](hard-link-lifts-claim-protection.md) is open again.

**Test.** `saved_hard_link_publishes_claim_mode.py`.
