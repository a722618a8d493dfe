# A restore replaced a save that arrived after its request

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A colleague saved while the restore read the history. The save was installed and then replaced, with no conflict.

**Cause.** The base of the restored version was what the index showed when the query had ended.

**Fix.** `RestoreGuard` records the knowledge and the time at the request. A file with a later version, or a later change time, is
skipped and reported, also by `--remove-new`.

**Attempts.** The knowledge alone misses a version that was merged but not installed, and local saves. The change time covers
both.

**Cost.** A restore on a device that is still catching up skips the files that arrive meanwhile, and has to be repeated.

**Test.** `RestoreIdentityScenarioTest#keepsSavesThatArriveAfterTheRequest`, `regressions/load/save_during_restore.py`.
