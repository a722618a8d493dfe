# `unshare` of a revoked device had no effect on its replacement

**Found by.** An independent tester (a model), on real processes: `regressions/load/like_grants_unshared_folder.py`.

**Symptom.** After `revoke`, `unshare` reported success. `approve --like` then gave the replacement that folder.

**Cause.** `unshare` signed nothing for a device without effective access, but `--like` copies the last grant, which a revocation only suspends.

**Fix.** `unshare` ends the grant itself, also for a revoked device or a retired folder, and when an offline change is signed again.
Two similar faults: `--like` silently omitted retired folders, and `share --read-only` and `retire-folder` reported success while 10 uninformed
servers could still acknowledge the device's saves. `GridEditor.isEndingAccess` now covers them.

**Cost.** Those two commands exit with 1 while 10 servers are unreachable.

**Tests.** `GridEditorTest`.
