# A rename over a file replaced it at its new name

**Found by.** An independent tester (a model), as a lead. The simulator reproduced it in all four orders of reconnection.

**Symptom.** After `mv k x` against `mv x z`, `z` had the bytes of `k`. The name `x` and its bytes were gone, with no conflict copy.

**Cause.** A name that exists before and after kept its file ID, so the rename was an edit of `x`, and followed the colleague's move.

**Fix.** If the new file is another published one, and the two names would make a move, its record creates a file and replaces the old one's versions.
For a concurrent rename that is a delete, so the moved file is published again. A writer that has merged the move replaces nothing.
The edits of release 0.1.0 have the same form, so `LegacyEdits` tells them apart by the segment's format version.

**Rejected.** A delete and a creation as two records: the history would show a delete, and a restore would refuse the name as taken.
Letting the mover recognize the edit by its content: the evidence is gone after a checkpoint, or if both have published.

**Limits.** It is still a save if `k` was never published, is a conflict copy or has another extension, or if `x` is a backup name of `k`.
Applications save in these ways. A queued rename also becomes a save if `x` is saved again and the daemon restarts before the publication,
or if the index is lost and the colleague's rename is published only after the rebuild.

**Regression.** An independent tester (a model) found that the new file stayed behind if a colleague renamed the directory and used its name again.
The directory's renamer now moves the successor too, and a writer that has merged that rename publishes an edit.

**Cost.** If the directory's renamer learns of the record only after its own publication, or from a checkpoint, the file counts as a new one: it follows within
about 20 s, unless the name is in use again. A `chmod` of `x` that is sealed before
either device has merged the other's record is a conflict.

**Test.** `OverwritingRenameScenarioTest`. `LostQueueScenarioTest` showed that `EditMatcher` needed the same rule.
