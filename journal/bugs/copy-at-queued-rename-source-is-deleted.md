# A copy at the source of a queued rename is deleted after a move to another disk

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After an offline `mv Draft Issued`, a `cp -a` of the working copy and `cp -r Issued Draft`, the new files in `Draft` are deleted without a warning. A single file behaves alike. 0b4be7ca has this too.

**Cause.** From reading the code: the rebuild matches the new file with the version that the queued rename has moved. `wasVacated` protects only the path of a queued delete.

**Fix.** The rebuild of a whole copy records the paths that queued renames had vacated, and matches no file there with a moved version: `CopiedRootScenarioTest.copyAtTheSource*`.

**Cost.** Not measured.

**Test.** `copy_at_queued_rename_source_is_deleted.py`.
