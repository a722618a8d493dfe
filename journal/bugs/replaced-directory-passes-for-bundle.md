# A replaced directory passes for a saved bundle

**Found by.** An independent tester (a model), on real processes. 77487081 passes; 0e8a8996 is the cause.

**Symptom.** A colleague renamed `Current` to `Archive`, while a user replaced `Current` with a directory that is no saved bundle by the manual's definition.
The new files replaced those in `Archive`, and the others there were deleted, on every device and without a conflict.

**Cause.** Each test of `RecreatedDirectories.isSavedBundle` accepts more than its rule.

| Rule | What passes |
|---|---|
| Half of the files are unchanged. | Large files that all differ, but have their former sizes. Or the first 16 of any number of files, since the sample has the first 32. |
| It was renamed into place. | `cp -r` with umask 002, and in some runs `tar -m`. They end with a `chmod` of the directory, so a write beside it within 1 s completes the times of a rename. |
| It was complete at most 1 s earlier. | An old directory that is changed after its rename, because `isRecentAtChange` accepts every later time. |

**Fix.** That change is undone, so [its bug](bundle-save-undoes-concurrent-changes.md) is open again.

**Cost.** None.

**Test.** `BundleSaveScenarioTest#saveReplacesNoRenamedFile`; `replaced_directory_passes_for_bundle.py`.
