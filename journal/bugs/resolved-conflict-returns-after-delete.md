# A conflict that was resolved, renamed and deleted offline returned

**Found.** By an independent tester (a model). After a copy was edited or moved over its main file, and that file was renamed and
deleted, the colleague's version appeared at the new name.

**Cause.** The rename named the copy's version too, and only the main file's was dropped from it for the delete. The user's own
unpublished move then counted as concurrent with the removal of the copy.

**Fix.** The move of a file whose delete has settled protects no version, and an unpublished move does not protect a copy.

**Test.** `QueuedDeleteScenarioTest.conflictThatIsResolvedRenamedAndDeletedStaysDeleted`.
