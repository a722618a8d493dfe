# An upgrade that began with a rebuild undid the queued deletes, renames and restrictions

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Under ccf68664 a paused laptop deleted, renamed and restricted files. If the new release first started on a copy, or without `state/`, the deleted files returned, a rename was undone or became a conflict, and a `chmod 600` stayed local or was lifted.

**Cause.** That release kept these changes as local rows and as records of `shown-v1`. A rebuild clears the rows, and took the records for those of a backup.

**Fix.** `LegacyChanges` captures the recorded moves and deletes once the log is merged and the files are hashed, before old versions are installed. A file with the content of such a delete replaces the file that it was renamed over. A restriction in a copy is published if the identity file shows that the copy tool did not restrict everything.

**Cost.** Such a rebuild installs older versions only after its hashing. Three new marker records in the table of shown versions. A rename that a colleague's edit has overtaken, or a cycle of renames, is still undone if the index is lost too; no content is lost.

**Tests.** `copied_working_copy_drops_queue_at_upgrade.py`, `lost_index_at_upgrade_undoes_queue.py`, and `CopiedRootScenarioTest.restrictionIsPublishedUnlessTheCopyRestrictedEverything`.
