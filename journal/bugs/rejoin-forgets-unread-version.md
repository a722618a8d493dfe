# A leave and a join ended the protection of a loaded document

**Found by.** An independent tester (a model), with `rejoin_forgets_unread_version.py`.

**Symptom.** A stale save replaced a colleague's unread version with no conflict.

**Cause.** The records of loaded documents are index rows, and a join imported none from the recovery journal.

**Fix.** A join imports them, without their bases, unless the file was saved meanwhile.

**Wrong guess.** The import alone changed nothing: the join's first read of the file passed for a save, and ended the pin.

**Cost.** A reload between the leave and the join is not seen, so its save conflicts.

**Tests.** The script.
