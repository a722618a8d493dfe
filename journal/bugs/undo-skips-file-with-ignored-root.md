# An undo skips a synced file if its temporary copy is ignored

**Found by** an independent tester (a model): `undo_skips_file_with_ignored_root.py`. 0b4be7ca passes.

**Symptom.** `.fletteignore` has `/*` and `!/Site/`. The undo of `rm Site/notes.md; mv Site/notes.txt Site/notes.md` skips `Site/notes.md` as ignored, and its former version does not return.

**Cause.** `DeviceUndo.getCopyPath` always puts the temporary copy in the folder's root, where a rule can cover it.

**Fix.** The copy then goes to the nearest directory that the undo neither renames nor removes (66d895eb). [The rule's record](interrupted-restore-loses-moved-file.md) has the cost and the test.

If it is ignored there too, as with the argument `recreated`, the undo makes no copy (004ee49b). A crash can then leave the file without a name, which is open.
