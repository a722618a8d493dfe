# A stale save that looked like a delete removed the unread version

**Found by.** A review by a model of the cases that had been called undecidable.

**Symptom.** The name stayed vacant for over 30 s (E3), or the document was renamed and replaced during a stop (U22).

**Cause.** The delete of the unread version was published, and the save was a new file.

**Fix.** `DeletedUnreadVersions` publishes the stored content again if a save follows at its path, or if a new document of its type appeared in the stop in which it
vanished. A plain delete stays a delete. The index has those versions until the next boot, and they return for half the retention. The first fix kept them in memory, so a restart inside the vacancy lost the conflict.

**A first lock file during a stop** leaves only its directory's time. So a file that predates the start, in a directory that has changed since the boot, is treated as if it had had one. Its modification time counts too, since a claim sets the change time (`claim_hides_lock_gap_of_stop.py`). Using the boot
and not the last stop needs no stored time, and covers several restarts. Such a save conflicts only if a lock file is seen before it, and nobody has read the installed version.

**If that save falls into a second stop**, Linux at first dropped the protection, because no event shows a reload. It now judges as macOS does: the save conflicts if a lock file
that precedes it is still there, unless the access time proves a read before the save. Only a save in place keeps that time, so a save by rename conflicts even after a reload.
That was listed as undecidable, but an independent tester (a model) refuted it: a hard link would keep the replaced inode and its access time. It is open, with `#reloadedSaveDuringASecondStop*`.

**Open.** If the lock file is gone again at the second start, nothing shows that one ever existed. A conflict would flag every edit during a stop of a file that a
colleague has saved since an earlier restart, which the simulator's P2 rejects. `UndecidableCaseScenarioTest#lockFilesDuringTwoStops*` shows an export that leaves the same evidence on all three systems.
A narrower attempt took a save in place for a stale one if its directory had changed since. The expected failure then passed, but an ordinary overwrite that any new file followed became a conflict
(the row `save:other.txt` of `#staleSaveDuringASecondStop*`), so it was not kept.

"Save As" over an unread version also writes under a lock file without a read, and so conflicts although no earlier version was open. The access time of the replaced file could exclude only
a document that nobody has read since its install, and that this device has not saved. It was not used: any other document keeps the conflict, and a wrong exclusion would lose a version.

**Rejected.** Never publishing the delete of an unread version: nearly every such file counts as loaded, so `rm -r` would leave files. The first version ranked the
returning version above the save, which gave it the name.

**Regression.** At first any new document brought back every unread one that was deleted in that stop, or even later, as a reviewer (a model) showed with
`unrelated_file_revives_deleted_document.py`. Now only versions that were absent at the start return. A further restriction, to the only one in the new file's directory, left moves and several removals unprotected, and is gone.
That let a directory that was moved in later revive them (`moved_in_directory_revives_deleted_document.py`), so the new file's directory must be in the first scan.

**Cost.** A deliberate delete of an unread version, followed by a new file of that name, brings it back. So does any new file of its type in the same stop. It then has this device as its author. After a restart, "Save As" over an unread version can conflict.

**Tests.** `DeletedUnreadVersionScenarioTest`; `UndecidableCaseScenarioTest#longVacancy*`, `#renameAndStaleSave*`, which expected the overwrite before.
