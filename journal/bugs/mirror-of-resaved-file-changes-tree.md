# A mirror's stale file that had been saved unchanged replaced a newer version

**Found by.** An independent tester (a model), on real processes. A regression of 877d9bcb, which no release has.

**Symptom.** A daemon started on a mirror by `rsync -a`, whose stale files had once been touched or saved with unchanged content. They replaced a colleague's edit with no conflict, conflicted needlessly, or returned after a delete.

**Cause.** Such a save is an ATTRIBUTE record, so the file has a time that no version has. `FileMatcher.repeatsFormerContent` compared only the versions' times, and took the file for an edit.

**Fix.** b9864317 matched the recorded touches, which left [another case](mirror-with-unrecorded-time-changes-tree.md). a8d45781 then reverted 877d9bcb, so [the bug that it had fixed](slow-save-after-copy-is-undone.md) is open again.

**Test.** `mirror_of_resaved_file_changes_tree.py`.
