# A rename that arrived late moved the files of a later directory

**Found by.** `returning_device_moves_file.py`, which failed in about one of three runs.

**Symptom.** `Draft` became `Final`, and a second `Draft` was created and deleted. A returning device moved a file that had survived that delete to `Final`.

**Cause.** The delete of the second directory ends the vacancy of the first, but only if it is merged after the rename. A backlog arrives in any order:
the newest saves go first, and servers that have yet to truncate still serve parts of the log. A trace of a passing run showed that order, and a slow link
reproduces it in the simulator. If the second directory was renamed instead, the late rename overwrote its vacancy.

**Wrong guess.** The checkpoint was blamed. Its merge restricts the vacancies correctly.

**Fix.** A delete or move that is merged before its context records the missing dots for its path. A rename among them vacates nothing there.
The rule for a delete that overtakes its own creation is now in the index too, because postponed imports bypassed it.

**Limits.** The dots are in memory, for up to 65,536 paths, so a restart during the gap loses them. The rule also misses a first directory that was renamed again after the second had gone.

**Test.** `FollowUpScenarioTest#renameThatArrivesAfter*`.
