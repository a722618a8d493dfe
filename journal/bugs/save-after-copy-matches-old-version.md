# After a copied home, a save with the bytes of an old version is silently undone

**Found by.** An independent tester (a model), on real processes. 045537e3 has it too.

**Symptom.** A stopped laptop's home was copied, as to a new disk. Its user changed a setting back to its former value, and copied a template to the name of a deleted file.
The daemon overwrote the edit and removed the new file, with no conflict and no warning. Without the copy, both are published.

**Cause.** `FileMatcher.matchFile` accepts any version of the history with equal content, before `EditMatcher` is asked. `working-copy.md` describes that rule, but the evidence
tells the cases apart: the copy's journal records a later version or no file, and the file's modification time is later than the old version's and the journal's.

**Fix.** Open.

**Tests.** `save_after_copy_matches_old_version.py`.
