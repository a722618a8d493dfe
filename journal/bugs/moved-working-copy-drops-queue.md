# A move to another disk dropped queued deletes and renames

Found by an independent tester (a model). The deleted file returned, and a renamed directory had both names.

**Cause.** A copy counts as a restore, whose records of unpublished changes were not used.

**Fix.** They are used if the index is [no copy itself](backup-replays-undone-rename.md), the copy agrees with the index in everything but its identity, the history has no later change by this
device, and the records are not older than the history. Keeping the index would be wrong, because a backup whose files are older
than its `.flette` looks the same.

**Test.** `RecoveredChangesScenarioTest.queuedDeleteAndRenameSurviveAMoveToAnotherDisk` and `moved_working_copy_drops_queue.py`.
