# A copy of a claimed file over an existing file is read-only everywhere

**Found by.** An independent tester (a model), with `claimed_file_copied_over_existing_file.py`.

**Symptom.** `cp -a`, `rsync -a` or `tar` writes a file that a colleague has claimed over a synced one. That is published with the claim's mode, which no release ends.

**Cause.** `ClaimProtection.unprotectCopy` examined only files that had no published row.

**Fix.** It also examines a save that gives a writable file other content. A published read-only file that is renamed over another keeps its mode.

**Cost.** The [ambiguity of `cp -p` and a `chmod`](claim-lifts-read-only-of-new-file.md) now applies over an existing file too.

**Open.** A copy that is edited before its capture, as by `sed -i`, or compressed by `gzip -k`, has another hash and stays read-only. Nothing but the mode relates it to the claimed file,
so lifting that would also lift a user's `chmod` of any new file. Not attempted.

**Tests.** The script; with `--edited` it is the expected failure.
