# `discard` succeeded without dropping a queued rename

**Found.** By an independent tester (a model). The rename stayed queued, every wait timed out, and a later grant published it.

**Cause.** The discard visited only tasks, and an unpublished location has none.

**Fix.** After the edits, it drops the locations of the renames from or to its path. Installs then return the files, which may download them again.

**Test.** `DiscardScenarioTest.dropsTheRenameOfADirectory` and `dropsRenamesWithLaterChanges`; the script `discard_keeps_queued_rename`.
