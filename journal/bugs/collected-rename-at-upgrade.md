# A renamed file may survive only in `.flette/discarded` (A23)

**Found by.** A model, by reading. A stop during the catch-up was later shown on real processes.

**Symptom.** ccf68664 publishes a rename and a concurrent delete, and collects the rename's record 30 days later. The renamer then merges a checkpoint that equals one after an ordinary delete, and discards the file.

**Cause.** Once the rename's record is collected, nothing in the checkpoint shows that the delete was concurrent with it.

**Fix.** Before the merge of a checkpoint beyond the history, `LegacyKeeps` stores the files that this device had renamed, in the transaction that starts the merge. After the next barrier it withholds those whose node has no record left.

**Failed attempts.** That change was dropped at first, because no test failed without it. `rename_against_delete_before_upgrade.py` was extended so that ccf68664 truncates the log before the upgrade, in five variants:

| Variant | Result without the change |
|---|---|
| 60 s of saves with a retention of 10 s | The checkpoint has the rename, and the renamer keeps the files. |
| The renamer's clock 40 days behind; the deleter's 40 days ahead | The files are kept. |
| Every node 40 days ahead | The deleter publishes the files again. |
| The same, after the content is collected | The files are kept, since the deleter merges the rename first and publishes them again. |
| The deleter stays cut off until the content is collected | It writes no checkpoint, so nothing is collected. |

The fix first also withheld a file whose rename the checkpoint still had, and whose delete wins; `retention` showed that.
The race itself was never reproduced. The test has the other history with the same checkpoint: a delete that follows the rename.

**Cost.** After that ordinary history the file is withheld too, and waits fail until its user decides. Derived from the code: one pass over the stored KEEPs at such a merge, and one index row for each renamed file until the barrier.

The files were first noted only in memory, so a stop between the merge and the barrier discarded them. Deriving them at the next start from the stored KEEPs that lack a location was rejected:
those name no author, so other devices would withhold files too.

**Tests.** `stop_during_upgraded_catch_up_discards_rename.py` and `rename_against_delete_before_upgrade.py checkpoint`. Both need the earlier release.
