# A lost index misread queued changes

**Found by.** An independent tester (a model), on real processes.

| Symptom | Cause | Fix |
|---|---|---|
| A rename with a save revived a version that a colleague had deleted. Saves missed a colleague's rename. | An edit's base had to be live at its path. | `EditMatcher` takes the recorded version from the history, unless the working copy may have applied its move. |
| Deletes missed a colleague's rename. | The record was searched only at the present path. | `LostChanges` also tries the file's former paths. |
| `mv new old` revived the replaced file. | The file was older than its base, as after a restore. After `rm old`, the record of the move hid that of the delete. | A file with a removed file's content is an edit. The delete comes from the [spool's log](spool-after-lost-index.md). |
| A file that a directory had replaced returned, and the reverse (found by a developer model). | The first had no record, and the second was recovered only at a vacant path. | Both are recorded and recovered as deletes. |
| A `chmod` was dropped. | `shown-v1` had no permissions. | Each record has them. They count only in the working copy that wrote the log, because a copy can lose modes. |

**Cost.** A record's content tag has 58 bits instead of 64.

**Later.** A recovered rename of a directory also [undid a colleague's rename in it](recovered-rename-undoes-child-rename.md).

**Test.** `LostQueueScenarioTest`, and in `regressions/files/`: `lost_index_drops_queued_chmod.py`,
`lost_index_revives_overwritten_file.py`, `lost_index_changes_miss_remote_rename.py`, `lost_index_rename_revives_deleted_base.py`.
