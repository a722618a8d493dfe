# An undo gave a file's name to a version that its author had rejected

**Found by.** An independent tester (a model), on real processes.

**Cause.** An undo skipped every delete of its files, since [two devices can delete one directory](undo-of-repeated-mass-delete.md). That included
the earlier delete of one side of a conflict.

**Fix.** A delete stays in effect if it left another version alive, and precedes the mass delete both causally and in time.

**Test.** `MassDeleteScenarioTest.undoLeavesTheEarlierDeleteOfOneVersionOfAConflict`; `undo_revives_rejected_conflict_versions.py`.
