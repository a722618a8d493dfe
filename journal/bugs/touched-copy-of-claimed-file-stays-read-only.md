# A copy of a claimed file is read-only everywhere after a touch

**Found by.** An independent tester (a model), with `touched_copy_of_claimed_file_stays_read_only.py`. A regression of c696d80e: 77487081 passes.

**Symptom.** A user copies a file that a colleague has claimed, and runs no `chmod`. The copy is published with the claim's mode 0444, and no release ends that.
It takes a `touch` after `cp`, `rsync -rp` into a new directory, or a directory that is moved into the folder after a rename and a later change in it.

**Cause.** From reading the code: `AttributeEvents` takes every `IN_ATTRIB` for a `chmod`, but a change of both times causes one too.
For a file without events, `ProtectedFile.mayBeOriginalOf` takes any change time but the directory's last modification time for a `chmod`.

**Fix.** The access time tells a `touch` apart, except within the clock tick of the copy's creation.

**Cost.** From the code: two `stat`s per such copy.

**Open.** The two cases without events. A rename and a `chmod` leave the same timestamps there, so the former rule made a user's read-only copy writable: `Issued/plan.dwg` in
`claim_lifts_chmod_of_copy.py`. Widened rights are worse, so the fix was not undone.

**Tests.** The case `touch` of `copy_of_claimed_file_stays_read_only.py`; the script is the expected failure.
