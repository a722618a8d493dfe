# Replacing a directory by a prepared one backdated its versions

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After `rm -r Plans; mv /elsewhere/Plans .`, the new versions had the times at which they were prepared. `restore
--at` a time before the replacement changed nothing, and reported success.

**Cause.** A version has its file's change time, which the rename of a parent leaves alone. The [earlier
fix](new-file-time-after-restart.md) covered only directories with a new name.

**Fix.** When a scan finds another directory at a known path, that directory's change time is a lower bound for the versions below
it.

**Attempts.** The first fix passed its scenario, and failed the script once on a loaded machine. The likely cause is that the event of the
removed file led to its replacement before the directory was scanned. Such a scan now reads the ancestors too. Neither four further runs of
the script nor a scenario with late events showed that race again, so this part has no test that fails without it.

**Cost.** One map entry per replaced directory. The map is not stored, so a file that is neither read nor spooled before the
daemon stops keeps its change time.

**Test.** `CreationTimeScenarioTest.fileInADirectoryThatReplacesAnotherHasTheTimeOfTheMove`,
`regressions/files/replaced_directory_backdates_versions.py`.
