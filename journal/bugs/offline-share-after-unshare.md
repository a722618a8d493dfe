# An unshare did not end another home's earlier offline share

**Found by.** An independent tester (a model), who read the fix of [the offline purge](offline-purge-after-cancel.md).

**Symptom.** The share was published afterwards, and the device received later saves.

**Cause.** With all servers reached and no grant in effect, `unshare` signed nothing.

**Fix.** It always signs, so the offline grant is dropped as overridden.

**Cost.** Each `unshare` rotates the key.

**Test.** `regressions/load/offline_share_after_unshare.py`.
