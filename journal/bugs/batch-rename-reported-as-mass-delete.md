# A batch rename raised a mass-delete notice

**Found by.** An independent tester (a model), who read that fix.

**Symptom.** 120 files were renamed from `IMG_n.jpeg` to `site-n.jpg`.

**Cause.** The fix of [the undo beside copies](undo-omits-copied-files.md) required a rename to keep the stem.

**Fix.** It must keep the modification time instead.

**Cost.** None measured.

**Test.** `regressions/files/batch_rename_reported_as_mass_delete.py`.
