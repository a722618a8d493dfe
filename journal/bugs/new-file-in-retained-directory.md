# A file that was created after a rename followed it

**Found by.** An independent tester (a model), on real processes.

**Symptom.** An autosave file or an open document kept `Draft` on one disk after its rename. Later files there were moved to
`Final`, and each `plan.bak` of one application conflicted with its predecessor.

**Cause.** The retained directory kept the row of the renamed one, so it got no new version, and its new entries looked concurrent
with the rename.

**Fix.** If an entry changed more than 1 s after its device merged the rename, and the new name is on disk, the device first
publishes the retained ancestors as new directories. The time of the merge is in the index, so this includes files created while
the daemon was stopped. Saves of the open document are edits, and still follow it.

**Attempts.** The first fix waited for a queued change of the directory to end. Offline that suspended a rename into it, and
dropped the file's saves (`queuedChangeOfARetainedDirectorySuspendsNoRenameIntoIt`). Only a running step now delays it.

**Cost.** `Draft` returns on every device, possibly with only a backup file. A copy into `Draft` that outlasts the rename stays
there whole.

**Test.** `FollowUpScenarioTest.newFileInARetainedDirectoryStays`, `entryThatIsMovedIntoARetainedDirectoryStays`,
`backupsOfAnOpenDocumentCauseNoConflict`, `new_file_in_retained_directory.py` and `backup_file_in_renamed_directory.py`.
