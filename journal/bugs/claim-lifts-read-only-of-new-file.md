# A claim makes a new read-only file writable

**Found by:** an independent tester (a model).

**Symptom:** A user created a file with the bytes of one that a colleague had claimed, and at once made it read-only. It became
writable on every device. While an empty file is claimed, so does any new empty file.

**Cause:** `ClaimProtection.unprotectCopy` takes each new read-only file with a protected hash for a copy that has inherited the
claim's mode.

**Fix.** The mode stays if the file is shown not to have inherited it: no process has read the original, or the file had a `chmod` after its last write. Linux shows the
read by the access time, so the daemon's own reads no longer set it. The first attempt had missed that, and failed the script. The second demanded evidence of a copy
instead, which [left ordinary copies read-only](copy-of-claimed-file-stays-read-only.md).

Timestamps missed a `chmod` within the clock tick of the write, and one that a change of the directory followed. On Linux the watcher now reports new attributes after a file's close.
For a file without any event, as in a new directory, only a change time that equals the directory's modification time still counts as a rename.

**Cost.** From the code: one more `fcntl` per opened file, one more event per `chmod`, and a flush of the watcher per possible copy. A copy that is renamed into a directory that is not watched yet,
as by `rsync -r` without `-t`, can [stay read-only](touched-copy-of-claimed-file-stays-read-only.md). So does one by Python's `shutil.copy`, which a short run had hidden before.

**Open.** `cp -p` and a `chmod` before the capture make the calls of a tool that sets the time and then the mode, as `shutil.copy2` does. A `chmod` and a rename make those of `rsync`.
Such copies become writable, because the other outcome would make the ordinary copies of those tools read-only on every device. In a directory that is not watched yet, a `chmod` within the tick is missed too.

**Tests:** `claim_lifts_read_only_of_new_file.py`, `claim_lifts_chmod_of_copy.py`, and with `--kept-time` the expected failure.
