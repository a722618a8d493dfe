# A queued choice and an earlier delete of its path waited for each other

**Found by** the simulator: P5, seed 15153 on fdf5c10b. It takes no fault.

**How it showed.** Offline, a user deleted a file, renamed a file in conflict to that name, and deleted its conflict copy. None of the
three changes was ever published, and no wait ended.

**Cause.** The move waits for the spooled delete of its target. The seal of that delete looked at the path's row, which belongs to the
later file, and waited for the move as a pending substitute does.

**Fix.** That wait does not apply while the path has a spooled delete.

**Test.** `QueuedChoiceScenarioTest`.

**Cost.** None.
