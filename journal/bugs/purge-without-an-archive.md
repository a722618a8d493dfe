# A purge destroyed a folder whose archiving was interrupted

**Found by.** An independent tester (a model), on real processes: `regressions/load/purge_after_interrupted_archive.py`.

**Symptom.** `archive-folder` was killed after it had published its statement. `admin list` showed the folder as archived, `backup run`
exited with 0 without the last saves, and `purge-folder` deleted the only copy on the grid.

**Cause.** The statement only closes the folder, and must precede the archive. All three commands took it as evidence of an archive.

**Fix.** They look for the archive itself. `Membership.isCurrentArchive` excludes one from before a reopening. The purge does not rely
on times: `ArchiveVerifier` downloads every file of the archive, and compares its paths and hashes with the log's present state. That runs
before the home is locked, so that it delays no `revoke`; the purge is signed only if the retirement is unchanged and the archive unreleased.

**Attempts.** Publishing "archived" last was rejected on paper: servers accept the administrator's writes only under that statement, and
folders that earlier releases left in this state need the check anyway.

**Cost.** A purge of an archived folder downloads it once (not measured). An archive that has ended is indistinguishable from one that
was never saved, so such a folder needs `retire-folder` before its purge.

**Tests.** `ArchiveCommandTest.earlierArchiveDoesNotCoverAnInterruptedArchiving`.
