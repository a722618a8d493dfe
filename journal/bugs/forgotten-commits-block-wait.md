# One stopped server blocks waits, milestones and undo long after a rebuild

Found by: an independent tester (a model).

**Symptom.** A device rebuilds its index while all servers are up. Later one of 14 servers stops. New saves are acknowledged, but `wait --until acknowledged`,
`milestone create` and `undo` do not end, and `status` shows a problem only while they run. 0b4be7ca completes them; 8701e93a introduced this.

**Cause.** Only a wait calls `FolderWaits.confirmForgottenCommits`. Without one, the dots stay unconfirmed until a checkpoint covers them, which takes up to 1/8 of the retention,
3.75 days by default. In that time every outage of one of their holders blocks all users of `FolderWaits` until `repair_after`.

**Fix.** The device confirms those commits in the background, 5 s after it has merged them and after each start.

That left a holder that had been down since the rebuild, because the confirmation only asked. A commit is now treated like one in the outbox: if it lacks 10 confirmations after 4 s, and 10 servers answer but not all,
`CommitResender` fetches it with its header and publishes it again. A substitute computes its share from the other holders, so the device uploads no content.

**Option.** Writing a checkpoint at once would also end the wait. But the commit would still be on fewer than 10 of the content's servers, and the simulator's check of P1 would have to accept that.

**Cost.** From the code: after a rebuild with a holder down, the servers rebuild its shares of this device's saves since the last checkpoint at once, and not after `repair_after`. A wait lasts that long.
A device that has lost write access cannot substitute, and still waits for the repair.

**Tests.** `LostCommitScenarioTest#waitLongAfterARebuild*` and `#waitNeedsNoHolderThatHasBeenDown*`, each seen to fail without its part of the fix; `regressions/load/forgotten_commits_block_wait.py`.
