# A save after a delayed join was withheld

**Found.** By the simulator. A full disk delayed the first index beyond the retention. A save from that time was withheld, and
`wait` succeeded.

**Cause.** Each attempt to open the folder set the start time of the rebuild anew, so the save looked older than the join.

**Fix.** The start time of the first attempt stays until one succeeds.

**Test.** `QueuedSaveScenarioTest.saveAfterADelayedJoinIsNotWithheld`.
