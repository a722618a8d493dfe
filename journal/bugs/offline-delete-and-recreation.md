# An offline delete and a later file at its path became one edit

**Found.** By two independent testers (models). A colleague's renamed file got the unrelated bytes, a renamed directory lost its
files, and a file that was created again with the same bytes lost to a delete.

**Cause.** A queued delete was only a mark on the row, and whatever appeared at the path took that row's base and file ID.

**Fix.** A delete settles when a writable device would upload it. If the path is then used again, the row moves to the spool as a
delete of its own, which is published first. The children of a directory record that they were deleted with it. A file or
directory that is renamed to such a path is a move.

**Wrong guesses.** The removed file's saves first kept their sequence numbers. A save that had moved to the path was then older
than the previous file's delete, and after a restart that file returned; the property test found it. A spooled delete also
overlooked that its file was only a duplicate at a moved file's old path, and a simulator seed showed a file waiting for children
that waited for its spooled delete.

**Cost.** One more index write for each delete, and optional fields in two rows.

**Test.** `QueuedDeleteScenarioTest.newFileDoesNotReplaceARenamedOne` and its neighbours, in four schedules;
`OfflinePropertyScenarioTest`; the regression cases `offline_delete_then_recreate` and `recreated_name_destroys_rename`.
