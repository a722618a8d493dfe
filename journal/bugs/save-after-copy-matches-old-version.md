# After a copied home, a save with the bytes of an old version is silently undone

**Found by.** An independent tester (a model), on real processes. 045537e3 has it too.

**Symptom.** A stopped laptop's home was copied, as to a new disk. Its user changed a setting back to its former value, and copied a template to the name of a deleted file.
The daemon overwrote the edit and removed the new file, with no conflict and no warning. Without the copy, both are published.

**Cause.** `FileMatcher.matchFile` accepts any version of the history with equal content, before `EditMatcher` is asked. `working-copy.md` describes that rule, but the evidence
tells the cases apart: the copy's journal records a later version or no file, and the file's modification time is later than the old version's and the journal's.

**Fix.** In a whole copy that has kept the modification times, a file that was modified after the copy matches no version that the copy had already replaced. It is an edit of its recorded version, or a new file.

**Regression.** That also let the part that an interrupted copy leaves replace its file. A file that may be such a part is a conflict again: `partOfAnInterruptedCopy*`.

An incremental mirror has the identity file of its first run, so its older versions passed for saves too. A save must now have its modification time as its change time: `formerVersionInAnIncrementalMirror*`.

**Cost.** One optional marker record. A copy without times, or a file that is put back with its old time, still matches the old version.

**Tests.** `CopiedRootScenarioTest.savesAfterTheCopy*`; `save_after_copy_matches_old_version.py`.
