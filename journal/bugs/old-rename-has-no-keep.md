# A rename of an earlier release lost to a delete that arrived after the upgrade

**Found by.** Reading the code.

**Cause.** A location has no content. The earlier release published the version again when it merged a concurrent delete. The migration did so only for the
deletes that it found merged, and never for an empty directory.

| Option | Result |
|---|---|
| The location keeps its version live | The state would depend on the order of the merges. |
| Publish a KEEP of every renamed file at the upgrade | It pins all that content, and undoes an unmerged delete that had seen the rename. |
| React to each merged delete of an old format | A merge would cause a publication for as long as such records exist. |
| **Finish the migration after the first barrier** | Chosen. |

**Fix.** The migration stores a KEEP for each renamed version. After the first barrier, `LegacyKeeps` queues those whose location is live and whose renamed entry
is deleted, and drops the table. Like the rest of the migration, this step depends on the merged state, and runs once.

**Limit.** The file can be absent until that barrier, and `flette wait` includes it. The step misses a delete that is still in another device's outbox, and content that is collected already.

**Test.** `regressions/load/rename_against_delete_before_upgrade.py`.
