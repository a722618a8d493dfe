# The history of a deleted file was empty after its directory's rename

**Found.** By an independent tester (a model), in 6 of 70 random histories: `history` at a deleted file's `current_path` omitted its versions.

**Cause.** A deleted file does not move with its directory, so none of its records has the new path.

**Fix.** The query first searches the former paths of its root, which the index has as vacated paths, and adds the deleted files whose current path is within the root.

A first version followed the last directory that had vacated the path, and another tester found the file in a later directory of that name.
The log's order of arrivals now decides, as in a restore.

**Cost.** Below a renamed directory, and unless the path is a live file: one pass over the vacated paths, and a search of the directory under each former name.

**Limit.** At the file's old path, `current_path` still follows the last directory that left it.

**Test.** `RenamedHistoryScenarioTest.historyListsADeletedFileBelowItsRenamedDirectory` and `deletedFileStaysInItsDirectoryAfterAReuseOfTheName`;
the script `history_of_reused_directory_name`.
