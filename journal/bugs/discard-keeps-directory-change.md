# `discard` could not drop the change of a directory that is not empty

**Found.** By an independent tester (a model), with a `chmod` and with a new directory that held a temporary file.

**Cause.** Every changed entry was discarded by its removal.

**Fix.** Such a directory stays and gets its indexed permissions back. If it was new, its row loses the version, like that of any directory that only ignored files keep.

**Test.** `DiscardScenarioTest.dropsThePermissionsOfADirectory` and `dropsANewDirectoryAndKeepsItsTemporaryFile`; the script `discard_keeps_directory_change`.
