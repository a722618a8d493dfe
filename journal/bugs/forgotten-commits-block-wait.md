# One stopped server blocks waits, milestones and undo long after a rebuild

Found by: an independent tester (a model).

**Symptom.** A device rebuilds its index while all servers are up. Later one of 14 servers stops. New saves are acknowledged, but `wait --until acknowledged`,
`milestone create` and `undo` do not end, and `status` shows a problem only while they run. 0b4be7ca completes them; 8701e93a introduced this.

**Cause.** Only a wait calls `FolderWaits.confirmForgottenCommits`. Without one, the dots stay unconfirmed until a checkpoint covers them, which takes up to 1/8 of the retention,
3.75 days by default. In that time every outage of one of their holders blocks all users of `FolderWaits` until `repair_after`.

**Fix.** The device confirms those commits in the background, 5 s after it has merged them and after each start. A wait still depends on holders that were down all that time. `LostCommitScenarioTest#waitLongAfterARebuild*` tests it; only the script was seen to fail without the fix.

**Cost.** Not measured.

**Tests.** `regressions/load/forgotten_commits_block_wait.py`
