# A mirror's stale link, or a file with an unrecorded time, replaced a newer version

**Found by.** An independent tester (a model), on real processes. A regression of 877d9bcb, which no release has.

**Symptom.** A daemon started on a mirror by `rsync -a`, with stale symbolic links, and files that were saved unchanged twice during a stop. They replaced a colleague's offline edit with no conflict, conflicted needlessly, or returned after a delete.

**Cause.** `FileMatcher.repeatsFormerContent` took every entry without its version's time for a save. A link's version has no time, and an uncaptured touch has no record.

**Fix.** a8d45781 reverted 877d9bcb, so [the bug that it had fixed](slow-save-after-copy-is-undone.md) is open again.

**Test.** `mirror_with_unrecorded_time_changes_tree.py`.
