# --remove-new left a moved file under neither name

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A file that had moved into the restored directory, or whose former name was skipped, was removed.

**Cause.** Every live path outside the restored tree counted as new.

**Fix.** The query also returns the files that were elsewhere at that time. They and the files of skipped paths stay, and are
reported.

**Cost.** None measured.

**Test.** `RestoreIdentityScenarioTest#removesNoFileThatMovedIn` and `removesNoFileWhoseFormerNameWasSkipped`.
