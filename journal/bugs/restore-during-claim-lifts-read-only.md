# A restored read-only version becomes writable while a file with its bytes is claimed

**Found by.** An independent tester (a model), with `restore_during_claim_lifts_read_only.py`.

**Symptom.** `issued.dwg` was a read-only `cp -p` of `plan.dwg`, which a colleague has claimed. `flette restore` of that version makes it writable on every device. It breaks WC1.

**Cause.** By reading: `ClaimProtection.unprotectCopy` takes the restore's row for a user's copy of the claimed file. The daemon has written that file itself, so it could know better.

**Fix.** Open; not attempted.

**Cost.** None, since the code is unchanged.

**Test.** That script, an expected failure.
