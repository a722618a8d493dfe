# Restoring a renamed and deleted file overwrote the new file at its first name

**Found by.** An independent tester (a model), in a browser.

**Symptom.** `plan` was renamed and then deleted, and a colleague created a new `plan`. The page's Restore wrote the old bytes
over it.

**Cause.** `current_path` of a deleted file was the path of each version's save.

**Fix.** It is the path of the file's newest listed change. A version is not written over another file.

**Cost.** None measured.

**Test.** `RestoreIdentityScenarioTest#renamedAndDeletedFileReturnsUnderItsLastName`.
