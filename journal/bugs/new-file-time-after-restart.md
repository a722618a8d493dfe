# A file that was created while the daemon was stopped got the next start's time

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `--keep-newest` kept the older save, and `--remove-new` removed a file that had existed at the restored time.

**Cause.** A new file had the time of its detection, because its change time is too early if its directory was moved into the
folder.

**Fix.** It has its change time, or the time at which its directory was in the folder if that is later.

**Attempts.** Spooling at the start gave such files their change time as a side effect, and so backdated a tree that had moved in. The first version of
the fix also backdated resolutions, which `RestoreScenarioTest` caught.

**Cost.** A file in a new directory gets the time of the last change of that directory's entries.

**Test.** `CreationTimeScenarioTest`, `regressions/files/new_file_time_after_restart.py`.
