# Queued changes waited for each other

**Found.** By the simulator: seed 3768 of commit `237013b3`, and seeds 14456, 15153, 16074, 17554, 18991 and 19456 of `a767b175`. One or two
changes stayed queued on a connected device.

| Cause | Fix | Test |
|---|---|---|
| A save in a new directory at a renamed one's old path waited for that directory's version. The directory had been removed, and waited for the save. Each spooled save took the 30 s timeout. | A save does not wait for a directory that waits for its children. | `StuckQueueScenarioTest.savesInARemovedDirectoryAtAVacatedPathArePublishedPromptly` |
| A file that replaced a directory waited for its children, and those for the spooled delete of an earlier file at that path. A scan during the catch-up selected the first wait, which nothing ended. | The spooled delete goes first. | `StuckQueueScenarioTest.fileThatBecomesADirectoryAndAFileAgainIsPublished` |
| The delete of a conflict copy waited at its owner's old path for a change that ended at the new one. | The wait polls. | `ReconcilerTest.deleteOfACopyPollsItsChangingOwner`. No scenario reproduced the seeds' order. |

The third cause fits the racy hang that `resolved_conflict_blocks_queue.py` once showed, after a renamed conflict was deleted. That was not confirmed.
