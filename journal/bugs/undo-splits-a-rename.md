# An undo treated the halves of a rename separately

**Found by.** 34 scripted and 96 random histories on real processes, on edcc76df.

**Symptom.** After `mv a.dwg a.bak` and a colleague's new `a.dwg`, the undo removed `a.bak`, so no working copy had that content. After a `chmod 600 a.bak`, it restored a readable `a.dwg`.

**Cause.** A rename that changes the extension, or replaces a file, is a new node and a delete. The undo reverted each by itself.

**Fix.** `UndoRenamedFiles` pairs them by content. The new file stays, and is reported, if the old path is in use; otherwise its restriction passes to the restored file.
The link's `sources` would pair fewer: they omit a source that is already restricted. Restoring the file as a copy after the removal was rejected, because a crash in between would lose it again.

An undo that is repeated after a crash between the two steps reads the restriction [from the log](undo-knows-only-own-links.md).

**Tests.** `DeviceUndoScenarioTest#reportsAFormerNameThatAColleagueHasUsed`, `#liftsNoLaterRestriction`.
