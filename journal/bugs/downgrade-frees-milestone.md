# A return to the previous release destroyed a milestone

**Found by:** an independent tester (a model).

**Symptom:** The servers ran ccf68664 for 90 s after a milestone had been created, as after an upgrade that is undone. They started without
a warning. After the next upgrade the milestone was still listed, and its replaced file had 0 of 10 shares.

**Cause:** By reading: a milestone is stored as a checkpoint record, and the volume record still has version 1. The older release does not
refuse an index of version 4: it rebuilds it, ignores the unknown keep duration, and pins no content for the record. Content that only a
milestone references is then an orphan, which is due at once if it was written over 7 days ago. `docs/formats/README.md` requires a new
version for such a change.

**Fix.** Fixed: [downgrade-frees-milestones](downgrade-frees-milestones.md) has the change, its cost and its test.

**Tests:** `regressions/load/downgrade_frees_milestone.py`.
