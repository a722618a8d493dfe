# A save revived the other version of a conflict

**Found by** an independent tester (a model): `edit_revives_deleted_conflict_version.py`.

**Symptom.** One user deleted a version of a conflict while another saved the other version. The deleted one returned, unflagged.

**Cause.** Its node had been renamed during its edit, and so had a hidden KEEP. A save beside such a node published KEEPs of the node's versions, to replace the hidden one.
Those win against a delete. `TreeOracle` had the same error: it counted every save in a conflict of several nodes as a choice.

**Fix.** `Capture.saveFile` does that only if the save replaces a version of another node, whose SAVE may be what hides the KEEP. Otherwise the new SAVE hides whatever its predecessor did.
The oracle now counts only such a save as a choice. With it, 6 of 3,000 random histories revived a version before the fix, and none after.

**Remainder.** A save over two equal files, beside a third version with a hidden KEEP, still keeps that version.

**Cost.** None. Existing logs give the same tree.

**Test.** The row with `rm c x; mv c e | save c z y` in `tree-outcomes.txt`; `TreeModelTest#satisfiesOracleInRandomHistories`.
