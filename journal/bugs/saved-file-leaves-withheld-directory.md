# A saved or hard-linked file left its withheld directory

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A file that was moved out of a withheld directory was published if an application had just saved it by a rename, or if it had a hard link.
Conversely, a synced directory that was moved into a withheld one and back stayed withheld, and deleted elsewhere.

**Cause.** `WithheldTrees` recorded inodes only by a periodic listing. It omitted every file with several links, because one might be synced, and recorded every other entry, even a synced one.

**Fix.** Withheld directories have a watcher of their own. Every entry in them is recorded, unless `SyncedIdentities` shows that the grid has it: an unchanged file or a directory whose row has
just gone, or a file whose other link has a row.

**Rejected.** Comparing a new entry's change time with the modification times of the withheld directories would also work across a stop. But a synced file that is edited and renamed at about
that time would be withheld, and deleted elsewhere.

**Cost.** One more watcher while a directory is withheld, a watch for each of its subdirectories, and one pass over the index for each batch of new files with several links.

**Open.** A file that is created there and moved out before its event is handled, or during a stop, looks like any new file.
`UndecidableCaseScenarioTest.moveOutOfAWithheld*` shows that a save by a rename outside the directory leaves the same evidence. Equal times of file and directory would show only the last such move.
The one safe outcome is to withhold every file that was created while a withheld directory changed.

**Failed attempt.** A prototype withheld each unindexed file whose change time preceded both the start and a withheld directory's modification time. The expected failure then passed.
But after `mv plan ground`, a new `notes` and a save in the withheld directory during one stop, the other devices had neither file, `plan` was deleted, and the waits succeeded.
Exempting synced inodes would repair the rename, but not `notes`, whose evidence equals that of the leak. That trades a file that its user has moved out for a wrong answer in plain use, so it was not kept.

**Tests.** `WithheldEntryScenarioTest`: `recentFile*`, `syncedEntryReturns*`, `changesInAWithheld*`, and the expected failure `fileThatIsCreatedAndMovedOut*`.
The simulated disk counts no links, so only `saved_file_leaves_withheld_directory.py link` shows that half.
