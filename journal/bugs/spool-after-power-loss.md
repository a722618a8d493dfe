# Spooled saves did not survive a power loss

**Found.** By reading the code. A scenario then lost offline saves in a power loss seconds after them.

**Cause.** The copies were synced, but their index rows only with the next commit, which an offline device does not make. The next
start deleted the copies that no row named.

**Fix.** The index is synced 250 ms after a file is spooled or a queued delete settles.

**Cost.** At most four index syncs a second while changes are being queued.

**Test.** `QueuedSaveScenarioTest.spooledSavesSurviveAPowerLoss`.
