# The history of a deleted file was empty after its directory's rename

**Found.** By an independent tester (a model), in 6 of 70 random histories: `history` at a deleted file's `current_path` omitted its versions.

**Cause.** A deleted file does not move with its directory, so none of its records has the new path.

**Fix.** The query first searches the former paths of its root, which the index has as vacated paths, and adds the deleted files whose current path is within the root.

**Cost.** Below a renamed directory, one pass over the vacated paths and one more search per former name.

**Test.** `RenamedHistoryScenarioTest.historyListsADeletedFileBelowItsRenamedDirectory`.
