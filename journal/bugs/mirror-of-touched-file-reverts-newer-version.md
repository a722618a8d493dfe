# A mirror's stale copy of a touched file replaced a newer version

**Found by.** An independent tester (a model), on real processes.

**Symptom.** An incremental mirror copied a file within 100 ms of a `touch`, and `.flette` after a colleague's next version. When that mirror became the working copy, the stale file replaced the newer version everywhere.

**Cause.** [A file that is mirrored at once differs from a save only by having its version's time](save-after-copy-matches-old-version.md). A `touch` is an ATTRIBUTE record, and the search of the history reported only the time of the SAVE.

**Fix.** `HistorySearch` notes each ATTRIBUTE that has the time of an unmatched file at its path, exact or rounded, and reports its version with that time in a second pass.

**Cost.** That pass, in a rebuild that has such a file and still has unmatched ones.

**Test.** `mirror_of_touched_file_reverts_newer_version.py`. No test has a rounded time.
