# A path that changed its type kept changes queued

**Found by.** The simulator: seed 8886 of commit `e11b602`, and 805526 of `7cc8426`.

| Cause | Fix | Test in `StuckQueueScenarioTest` |
|---|---|---|
| A file that replaced a directory waited for the path's spooled delete. Each read took the working copy first, until its save was in the spool. But the file came from a restored disk image, and so was never spooled. | The decision to wait also ends that precedence. | `restoredDiskImageWithPublishedTypeChangesEmptiesItsQueue` |
| A directory became a file, which got a delayed copy, and a directory again. The read queued the copy just after it had looked for saves to end with a delete. The save then waited for the removal of children that existed. | The copy is queued first. | `directoryThatReplacesADelayedSaveIsPublished` |

Each seed passes on its own commit with only its fix. Without the fix, the second scenario fails for a wrong history, because a later scan ends its wait.
