# A mirror's stale copy of a touched file replaced a newer version

**Found by.** An independent tester (a model), on real processes.

**Symptom.** An incremental mirror copied a file within 100 ms of a `touch`, and `.flette` after a colleague's next version. When that mirror became the working copy, the stale file replaced the newer version everywhere.

**Cause.** [A mirrored file differs from a save by having its version's time](slow-save-after-copy-is-undone.md). A `touch` is an ATTRIBUTE record, and the search of the history reported only the time of the SAVE.
The removal of the 100 ms limit had assumed that a `touch` makes a version, and so extended this to any delay.
A second tester showed that regression with plain `rsync -a` and a save of unchanged content: a colleague's offline edit was replaced, a later one conflicted, and a deleted file returned.

**Fix.** `HistorySearch` notes each ATTRIBUTE that has the time of an unmatched file at its path, exact or rounded, and reports its version with that time in a second pass.

**Cost.** That pass, in a rebuild that has such a file and still has unmatched ones.

**Tests.** `CopiedRootScenarioTest.formerVersionInAnIncrementalMirror*` with a touch; `mirror_of_touched_file_reverts_newer_version.py`; `mirror_of_resaved_file_changes_tree.py`.
