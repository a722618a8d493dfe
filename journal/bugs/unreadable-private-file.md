# A bad sector in one of Flette's own files stopped a daemon, a folder or a file for good

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Wrong bytes in these files are repaired, but a read error was not. In an index file, the server or device exited at every start. In
`.flette/journal-v1`, the folder never opened, although its index was intact. In a spooled copy, no later save of that file was published.

**Cause.** `SqliteStore.describeFailure` counts neither `SQLITE_IOERR_CORRUPTFS` nor the `EIO` of a log or the watermark as damage.
`RecoveryJournal.resumeMirroring` passes on the error of `readLastMetadata` instead of writing a new journal. `ContentUploader.uploadFiles` retries an
unreadable spooled copy forever, and never reads the working copy's file.

**Fix.** An index file that fails two reads on a disk that answers is damaged, and is rebuilt. The first attempt counted every failed read, and `StoreLogFaultTest` rejected it:
a disk that fails as a whole must cause no rebuild. An unreadable journal beside a current index is rewritten. After 4 failed reads of a
spooled copy, its save is withdrawn: the working copy's file is published, and the copy goes to `.flette/discarded` if it has other bytes.

The journal's reader does not take a read error for the end of the journal. After a lost index, a transient error would then drop queued work.

**Cost.** A transient read error within SQLite now causes a rebuild. Not measured.

**Tests.** `BadSectorScenarioTest`, `unreadable_index_stops_daemon.py`, `unreadable_journal_stops_folder.py` and `unreadable_spool_blocks_saves.py`.
