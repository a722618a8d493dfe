# A restore does not list an implied directory that it skips

**Found by.** `RestoreModelTest`, seed 41038: the only failure of that test and `UndoModelTest` on the seeds 41001-41200. 5f4f715c fails it too.

**Symptom.** A directory exists only because a concurrent rename has kept a file in it, and a file takes its name later. A restore lists the directory's files as skipped with
"E is now a file", and exits with 1. It does not list the directory. The file at its name stays, and nothing is lost.

**Cause.** By reading: an implied directory has no version, so it is no path of the restored tree. `RestoreRun.ensureDirectory` passes its failure only to the entries below it.

**Fix.** Open, not attempted.

**Cost.** None, since the code is unchanged.

**Test.** `RestoreIdentityScenarioTest#listsAnImpliedDirectory*` is expected to fail.
