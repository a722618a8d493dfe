# A rename over a file replaces it at its new name (open)

**Found by.** An independent tester (a model), as a lead. The simulator reproduces it in all four orders of reconnection.

**Symptom.** After `mv k x` against `mv x z`, `z` has the bytes of `k`. The name `x` and its bytes are gone, with no conflict copy.

**Cause.** Not traced. Probably a rename that replaces a file counts as a save of it, which follows the colleague's rename. No fix has been tried.

**Test.** `OverwritingRenameScenarioTest`, expected to fail. It deletes `x` and renames `k` in the same instant.
