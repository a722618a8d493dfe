# A rename over a file replaced it at its new name

**Found by.** An independent tester (a model), as a lead. The simulator reproduced it in all four orders of reconnection.

**Symptom.** After `mv k x` against `mv x z`, `z` had the bytes of `k`. The name `x` and its bytes were gone, with no conflict copy.

**Cause.** A name that exists before and after kept its file ID, so the rename was an edit of `x`, and followed the colleague's move.

**Fix.** If the new file is another published one, and the two names would make a move, its record creates a file and replaces the old one's versions.
For a concurrent rename that is a delete, so the moved file is published again. A writer that has merged the move replaces nothing.
The edits of release 0.1.0 have the same form, so `LegacyEdits` now goes by the segment's format version instead of the absence of a delete.

**Rejected.** A delete and a creation as two records: the history would show a delete, and a restore would refuse the name as taken.
Letting the mover recognize the edit by its content: the evidence is gone after a checkpoint, or if both have published.

**Limits.** It is still a save if `k` was never published, is a conflict copy or has another extension, or if `x` is a backup name of `k`.
Applications save in these ways. A queued rename also becomes a save if `x` is saved again and the daemon restarts before the publication,
or if the index is lost and the colleague's rename is published only after the rebuild.

**Cost.** Against a concurrent rename of the directory, the file arrives as a new one, within about 20 s. A `chmod` of `x` that is sealed before
either device has merged the other's record is a conflict.

**Test.** `OverwritingRenameScenarioTest`. `LostQueueScenarioTest` showed that `EditMatcher` needed the same rule.
