# Open: recoveries and renames that lack evidence

Found by independent testers (models) and the simulator. Four cases remain. None loses a version. (1) A disk image that is older
than the retention publishes its queued save again. (2) A move into a subdirectory of a directory with an invalid name is
published as a delete. (3) An edit that precedes the rebuild of a lost index conflicts with its predecessor. (4) A file that is
saved and at once moved out of a directory that the first scan has not reached is published as a new file.

**Cause.** (1) A laptop that was offline for as long has the same index, and must publish its save; a checkpoint does not tell
which device wrote a deleted version. (2) No Java path names that directory, so only its own change time is known. (3) The file
may instead be an older version that is no longer in the history, which must overwrite nothing. (4) It looks like an ordinary save
through a temporary file, and making those wait for the first scan would delay them by minutes.

**Fix.** None was attempted beyond this analysis. The first needs the writers of replicas in the checkpoint, and the second a
platform call that walks a tree by its raw names.

**Test.** Expected failures: `disk_image_replays_queue.py`, `move_published_as_delete.py`,
`RecoveryRaceScenarioTest.editBeforeTheRebuildReplacesItsPredecessor` and
`renameOutOfAnUnwatchedDirectoryTakesAConcurrentEditAlong`.
