# A queued save replaces a later save in a copied working copy

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A draft is queued, the working copy is copied, and the user saves the published content again. The draft replaces that save everywhere. 0b4be7ca does the same.

**Cause.** From reading the code: the file matches the published version, which is the recorded dot of its path, so `FileMatcher.repeatsFormerContent` does not apply.

**Fix.** Open.

**Test.** `save_after_copy_loses_to_queued_save.py`.
