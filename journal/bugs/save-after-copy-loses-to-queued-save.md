# A queued save replaces a later save in a copied working copy

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A draft is queued, the working copy is copied, and the user saves the published content again. The draft replaces that save everywhere. 0b4be7ca does the same.

**Cause.** The file matches the published version, which is the recorded dot of its path, so `FileMatcher.repeatsFormerContent` does not apply.

**Fix.** A file that was saved after the copy matches neither that version nor its record while a queued save of the path is live. It is an edit of the queued save.

**Cost.** As in [the related bug](save-after-copy-matches-old-version.md), a copy without modification times, or a file that is put back with its old time, still matches the published version.

**Tests.** `CopiedRootScenarioTest.saveOfThePublishedContent*`; `save_after_copy_loses_to_queued_save.py`.
