# A link whose target is not UTF-8 failed every wait

**Found by:** a model that was testing unusual input.

**Symptom:** `flette wait` exited with 1 for as long as such a link existed. Other paths that can never be synced are only listed.

**Cause:** It counted as a read error, behind which a save may be waiting.

**Fix:** The error has its own type, and is only listed.

**Cost:** None.

**Test:** `BlockedWorkCommandTest.linkTargetThatIsNotValidUnicodeIsOnlyListed`.
