# A lifted `chmod 600` stayed in effect

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A colleague lifted a restriction together with an edit or a new extension. The file stayed owner-only on the other devices.

**Cause.** An install [keeps a chmod](chmod-lost-to-concurrent-edit.md) against new content, because a version does not show whether its author had seen it.

**Fix.** The record does. A seal passes a merged restriction on, now also to a new extension and to a restored version. So the permissions of a record that
replaces the chmod as the only live version are final, and `InheritedChmods` notes that at the merge.

**Open.** The note is in memory. After a restart before the install, or a return through a checkpoint, the file stays owner-only, which exposes nothing.
A complete fix needs a counter of lifts in every version.

**Test.** `MissedRestrictionScenarioTest`, whose case with a restart is an expected failure, and `chmod_after_new_extension_is_ignored.py`.
