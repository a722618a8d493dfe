# Offline changes after a move to another disk were undone

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After the working copy was copied to another disk, and before the next connection, an edit conflicted with its predecessor, a deleted file returned, a renamed one had both names, and a directory with a formerly used name was removed or renamed back.

**Cause.** The rebuild discarded the merged state, so no file had a base until the log was read again. A new directory then matched any dead one with its path.

**Fix.** If the root is a whole copy, the rebuild keeps the merged state and clears only the local rows. Files are matched as they are hashed, without a server, and later changes are ordinary ones. A directory that the previous index lacked matches no dead version.

**Failed attempts and wrong guesses.** Accepting a moved record as a base, as the report suggested, fixed none of five cases by itself. Treating the replay as finished let the sweep install a missing directory before its unrecorded rename was found.

**Cost.** One optional metadata field. The log is not read again, so such a rebuild no longer repairs a wrong merged state; a rejected index still does.

**Tests.** `CopiedRootScenarioTest.laterChangeOfAnEntryWithAQueuedRenameIsPublished`; `moved_working_copy_forgets_queued_rename.py`, `offline_rebuild_undoes_repeated_names.py`.
