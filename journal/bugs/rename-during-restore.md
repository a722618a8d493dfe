# A restore that raced with a rename created a second file

**Found.** By an independent tester (a model), on a link that stalled during the history query. The restore reported success.

**Cause.** The guard checked only the file at the requested path, and an empty path passed.

**Fix.** Before a path's directories are created, and before each attempt to write it, the guard looks up the version's file. If a move that the request
did not know has taken it elsewhere, the path is skipped and reported with the new name.

**Limit.** A change of the extension is a delete and a create, so the deleted file is still restored beside the new one.

**Test.** `RenamedHistoryScenarioTest.restoreSkipsAFileThatIsRenamedAfterTheRequest`, and the script `rename_during_restore`.
