# A change during an offline rebuild lost its base

**Found by.** A model's review of the tests that [no longer reached a rebuild](../expectation-review.md#tests-that-lost-their-rebuild).

**Symptom.** After the restore of a backup, and before the servers were reachable, a deleted file returned and a renamed one got both names. Two saves of a file that had ever been renamed
conflicted with their predecessor.

**Cause.** The backup's record has a file's dot, but not its node. Both changes were decided before the log supplied the node: the delete dropped the row, and the save guessed that the path was the node's home.

**Fix.** Such a change waits for the match. The row stays, marked as removed, and each overwritten save keeps a delayed copy. The guess is deleted. A file that is missing at the first scan has no row,
and is still downloaded again, because the restore may have omitted it.

| Rejected | Why |
|---|---|
| Add the node to each record | Records have a fixed 28 bytes and are all in memory. An operation also needs the chain of its ancestors. |
| Replay the backup's journal | Its rows would turn every file that the restore omitted into a delete. |

**Test.** `ChangeDuringRebuildScenarioTest#offline*`, and `LostQueueScenarioTest#changeAfterAnOfflineRecoveryIsPublished`, which runs each case after a replay and during a rebuild.

With `awaitsRecordedBase` disabled, the five cases of offline saves, deletes and renames fail.
