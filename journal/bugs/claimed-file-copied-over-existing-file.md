# A copy of a claimed file over an existing file is read-only everywhere

**Found by.** An independent tester (a model), with `claimed_file_copied_over_existing_file.py`.

**Symptom.** `cp -a`, `rsync -a` or `tar` writes a file that a colleague has claimed over a synced one. That is published with the claim's mode, which no release ends.

**Cause.** `ClaimProtection.unprotectCopy` examined only files that had no published row.

**Failed attempt.** In 9f385e8b it also examined a save that gave a writable file other content, and the script passed. But a copy of a file that its user had made read-only,
with the claimed file's bytes and time, then became writable on every device. So did a temporary file that got a `chmod` before its rename. Another tester (a model) showed that with
`read_only_copy_over_file_becomes_writable.py`. Nothing shows which of two such files was copied, and widened rights are worse, so the change was undone.

**Open.** That, and a copy to a new name that is edited before its capture, as by `sed -i`, or compressed by `gzip -k`. It has another hash, so nothing but the mode relates it to the claimed file.

**Cost.** None, since the code is unchanged.

**Tests.** The script is the expected failure, also with `--edited`. `read_only_copy_over_file_becomes_writable.py` guards against the attempt's bug.
