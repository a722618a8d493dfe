# After a rejoin, a file that its user moved back was removed

Found by an independent tester (a model). A file that a colleague had deleted meanwhile vanished again, for good once its version
was collected.

**Cause.** The old `shown-v1` made every join count as a restore in progress, whose absent files are expected for an hour.

**Fix.** The index records that its rebuild began with neither an index nor a root marker, and such a join expects no file.

**Test.** `RecoveredChangesScenarioTest.fileThatReturnsAfterARejoinIsANewFile` and `rejoin_removes_recreated_file.py`.
