# A claim makes a new read-only file writable

**Found by:** an independent tester (a model).

**Symptom:** A user created a file with the bytes of one that a colleague had claimed, and at once made it read-only. It became
writable on every device. While an empty file is claimed, so does any new empty file.

**Cause:** `ClaimProtection.unprotectCopy` takes each new read-only file with a protected hash for a copy that has inherited the
claim's mode.

**Fix.** Only evidence of a copy lifts the mode: the original's modification time, or no change since the last write together with a read of the original. Linux shows that
read by the access time, so the daemon's own reads no longer set it. The first attempt had missed that, and failed the script.

**Cost.** A tool that sets the mode last and keeps no time looks like a user's `chmod`, so its copy stays read-only. One more `fcntl` per opened file.
A `chmod` within the clock tick of the write is still missed if the original was read, or has no access time.

**Tests:** `regressions/files/claim_lifts_read_only_of_new_file.py`.
