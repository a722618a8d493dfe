# A rename cut a file off from the versions that 0.1.0 had saved

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `history` omitted them, and `restore --at` left the damaged file and created its old name.

**Cause.** Each edit of 0.1.0 counts as the creation of a file, and the history followed only the last one.

**Fix.** A moved file's scope includes the files that its creation replaced without a delete (`LegacyPredecessors`), and a restore writes those to its present path.

**Cost.** One more pass over the log if there are any.

**Test.** `regressions/load/rename_after_upgrade_hides_history.py`.
