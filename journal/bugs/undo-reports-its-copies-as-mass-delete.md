# An undo's temporary copies raise a notice of a mass delete

**Found by** an independent tester (a model): `undo_reports_its_copies_as_mass_delete.py`. 0b4be7ca raises no notice.

**Symptom.** A directory of 150 files was deleted and copied back. After the undo of both, every device reports 150 deleted files, although none is missing.

**Cause.** Each new file has the content of a deleted one and a needed path, so `DeviceUndo.removeIfPathIsNeeded` publishes a copy of it in the root, also where the two paths are equal. The copies' deletes count.

**Fix.** `SegmentDeletes` omits the copies (8e7e8813). They are still published; [the rule's record](interrupted-restore-loses-moved-file.md) has that cost and the test.
