# The retention check kept an idle index busy

**Found by:** the regression case `stale_index_page.py`, whose setup failed.

**Symptom:** With a retention of seconds, the index never became idle, so its rows never reached the database file.

**Cause:** Each [check](last-copy-after-retention.md) stored its time.

**Fix:** While the knowledge is unchanged, it is stored at most hourly.

**Cost:** With a retention below an hour, a restart after an idle period keeps replaced files needlessly.

**Test:** `LastCopyScenarioTest.retentionCheckOfAnIdleFolderCommitsNothing`.
