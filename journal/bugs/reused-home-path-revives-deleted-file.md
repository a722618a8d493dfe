# A restore of a renamed directory revives a deleted file whose former path was reused

**Found by.** A developer (a model), when `mass_undo_exceeds_preview_after_second_rename.py` of an independent tester (a model) still failed in 4 of 8 runs after [its fix](mass-undo-exceeds-its-preview.md).

**Symptom.** `P/R/0` is deleted, `P` is renamed to `Q`, and a new `P/R/0` is created and moved away with its directory. "Undo delete" then restores some files of `Q/R`, although the user has unticked `R`.
By reading, a restore to a time and a milestone of `Q` can have such a deleted file too.

**Cause.** `PointInTime` takes a home path for decided if one record remains after the first pass. The new file's SAVE is outside the scope, so it removes the old file's REMOVE
from the candidates without becoming one. If the segment with the old SAVE arrives after both, that is the only candidate, and the second pass is omitted.

**Fix.** Open. Requiring the second pass for each path at which a record outside the scope has removed a candidate makes the scenario pass. No other test has run with that change, so it is not applied.

**Cost.** None, since the code is unchanged.

**Test.** `MassUndoScopeScenarioTest#undoOmitsAnUnticked*` is expected to fail. The script is in the group `race`.
