# A claim makes a new read-only file writable

**Found by:** an independent tester (a model).

**Symptom:** A user created a file with the bytes of one that a colleague had claimed, and at once made it read-only. It became
writable on every device. While an empty file is claimed, so does any new empty file.

**Cause:** `ClaimProtection.unprotectCopy` takes each new read-only file with a protected hash for a copy that has inherited the
claim's mode.

**Fix.** Open.

**Tests:** `regressions/files/claim_lifts_read_only_of_new_file.py`.
