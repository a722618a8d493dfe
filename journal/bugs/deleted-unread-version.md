# A stale save that looked like a delete removed the unread version

**Found by.** A review by a model of the cases that had been called undecidable.

**Symptom.** The name stayed vacant for over 30 s (E3), or the document was renamed and replaced during a stop (U22).

**Cause.** The delete of the unread version was published, and the save was a new file.

**Fix.** `DeletedUnreadVersions` publishes the stored content again if a save follows at its path, or if a new document of its type appeared in the stop in which it
vanished. A plain delete stays a delete. It remembers those versions in memory, and for half the retention, so a restart inside the vacancy still loses the conflict.

**Rejected.** Never publishing the delete of an unread version: nearly every such file counts as loaded, so `rm -r` would leave files. The first version ranked the
returning version above the save, which gave it the name.

**Regression.** At first any new document brought back every unread one that was deleted in that stop, or even later, as a reviewer (a model) showed with
`unrelated_file_revives_deleted_document.py`. Now it must be beside the only one of its directory that was absent at the start. A move to another directory during the stop is therefore still unprotected.

**Cost.** A deliberate delete of an unread version, followed by a new file of that name, brings it back. It then has this device as its author.

**Tests.** `DeletedUnreadVersionScenarioTest`; `UndecidableCaseScenarioTest#longVacancy*`, `#renameAndStaleSave*`, which expected the overwrite before.
