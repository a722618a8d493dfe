# A claim makes a new read-only file writable

**Found by:** an independent tester (a model).

**Symptom:** A user created a file with the bytes of one that a colleague had claimed, and at once made it read-only. It became
writable on every device. While an empty file is claimed, so does any new empty file.

**Cause:** `ClaimProtection.unprotectCopy` takes each new read-only file with a protected hash for a copy that has inherited the
claim's mode.

**Fix.** The mode stays if the file is shown not to have inherited it: no process has read the original, or the file had a `chmod` after its last write. Linux shows the
read by the access time, so the daemon's own reads no longer set it. The first attempt had missed that, and failed the script. The second demanded evidence of a copy
instead, which [left ordinary copies read-only](copy-of-claimed-file-stays-read-only.md).

**Cost.** One more `fcntl` per opened file. If the original was read, or has no access time, a `chmod` is still missed within the clock tick of the write, or if the directory
changes between it and the capture.

**Tests:** `regressions/files/claim_lifts_read_only_of_new_file.py`.
