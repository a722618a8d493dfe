# Revoking a dozen devices undid other laptops' queued deletes

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With 130 devices and 15 folders, one `revoke` of 12 devices made a paused laptop drop a queued delete and download
the file again.

**Cause.** A large change is cut into several statements, which arrive in rounds. One cut fell between a key epoch and its wrapped
keys. The laptop lacked the current key for a moment, which counts as a loss of write access.

**Fix.** A statement does not end before a wrapped key.

**Cost.** None. A folder with more than about 4,000 devices is still cut among its keys.

**Test.** `ConcurrentAdministrationTest#noPrefixOfABulkRevocationEndsAnotherDevicesWriteAccess`,
`regressions/load/bulk_revocation_undoes_deletes.py`.
