# A restart forgets a queued new name

**Found by.** Seeds 64399 (edcc76df) and 56544 (f4ffd958). A renamed file's new name was queued, the device restarted, and the delete of the old name overtook it.

**Cause.** The table that relates captured saves to their inodes was only in memory.

**Fix.** The start fills it from the queue and the local rows, so no format changes.

**Test.** `DeleteOrderScenarioTest#deleteAwaits*`.
