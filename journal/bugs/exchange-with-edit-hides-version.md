# A renamed and edited file leaves the other devices during its upload if its old name is reused

**Found by.** An independent tester (a model), in a recorded run of 1fc69cf4.

**Symptom.** After `mv b c; mv a b`, or an exchange, and an immediate edit of the former `b`, other devices have that file under no name until its upload ends. `wait --until synced` succeeds there.
In a run of a0919bb1, one half of an exchange without an edit was published, and the writer's disk was wiped. That file stayed only in the history.

**Cause.** By reading: `ChangeOrder.streamPredecessorTargets` makes a replacement wait only for a new name with the old size and time. [A cycle does not wait at all](file-under-neither-name.md).

**Open.** No fix was attempted.

**Test.** `exchange_with_edit_hides_version.py`, also with `--chain`. The variant with a wiped writer has no script.
