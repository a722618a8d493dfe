# A rename of an earlier release lost to a delete that arrived after the upgrade

**Found by.** Reading the code.

**Cause.** A location has no content. The earlier release published the version again when it merged a concurrent delete. The migration did so only for the
deletes that it found merged, and never for an empty directory.

| Option | Result |
|---|---|
| The location keeps its version live | The state would depend on the order of the merges. |
| Publish a KEEP of every renamed file at the upgrade | It pins all that content, and undoes an unmerged delete that had seen the rename. |
| React to each merged delete of an old format | A merge would cause a publication for as long as such records exist. |
| Finish the migration after the first barrier, and drop the stored KEEPs | The first fix. It missed a delete in another device's outbox. After the retention, the install removed the only copy before the KEEP read it. |
| The deleter's migration withdraws the delete | Its commit is signed, and may be on a server. Its index no longer has the version. |
| **Store each KEEP for as long as its location is live** | Chosen. Only the migration adds one, so the number of such publications is bounded. |

**Fix.** The migration stores a KEEP for each renamed version. `LegacyKeeps` pages through them after a start, a checkpoint, and a delete at a home path with a
location. If a location is live and its renamed entry is deleted, it waits for a barrier, which brings any later delete, and queues the KEEP. No install removes the
file meanwhile, so the KEEP can upload collected content again. No COLLECT removes a user's location, because it is the evidence that the deleter had not seen the rename.

**Undecidable.** ccf6866 collects another device's orphaned location after 30 days. If it has, the checkpoint equals one after an edit and a delete of the renamed
file (`LegacyRecordsTest#collectedLocation*`). The first history needs the file, and the second must not revive it. The returning device applies the delete and, as for any
file whose content may be collected, keeps its copy (`LastCopyScenarioTest`).

**Test.** `regressions/load/rename_against_delete_before_upgrade.py`, also with `late` and `retention`.
