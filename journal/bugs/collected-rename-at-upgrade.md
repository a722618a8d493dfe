# A renamed file may survive only in `.flette/discarded` (A23)

**Found by.** A model, by reading. No run has shown it.

**Symptom.** ccf68664 publishes a rename and a concurrent delete, and collects the rename's record 30 days later. The renamer then merges a checkpoint that equals one after an ordinary delete, and discards the file.

**Attempt.** Before the merge of a checkpoint beyond the history, `LegacyKeeps` noted the files that this device had renamed. After the next barrier it withheld those whose node had no record left.
That change was dropped, because no test failed without it. `rename_against_delete_before_upgrade.py` was extended so that ccf68664 truncates the log before the upgrade, in five variants:

| Variant | Result without the change |
|---|---|
| 60 s of saves with a retention of 10 s | The checkpoint has the rename, and the renamer keeps the files. |
| The renamer's clock 40 days behind; the deleter's 40 days ahead | The files are kept. |
| Every node 40 days ahead | The deleter publishes the files again. |
| The same, after the content is collected | The files are kept. Why was not traced. |

**Open.** A test needs a history in which ccf68664 does collect the rename. `LegacyRecordsTest.collectedLocationAndALaterDelete*` builds such a checkpoint only with today's model.
