# A restore wrote a deleted file over another in a later directory

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A directory name was used twice. The restore put the first directory's deleted file into the second, over a file of
the same name.

**Cause.** Deleted files followed `VacatedPaths`, which knows only the last directory that left a path.

**Fix.** `FileLifetimes` reads from the log which directory held the file at its delete, and follows that identity. `RestoreGuard`
lets a version replace only its own file.

**Attempts.** Strict identity would refuse two ordinary cases: every edit of release 0.1.0 is a file of its own, and so is a
restored file. Both count as successors. Reading the lifetimes in a second query doubled the restore's requests, and
`RestoreFaultScenarioTest` then outlasted its retention; they are now collected in the same pass.

**Cost.** Memory for the deletes, moves and later creations in the restored tree.

**Test.** `RestoreIdentityScenarioTest#deletedFileFollowsItsOwnDirectory`.
