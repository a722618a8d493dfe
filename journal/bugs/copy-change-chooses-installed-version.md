# A copy's change published a version that its user had not seen

**Found by:** the simulator (seeds 1625, 2393, 5713, 9989, 11858 and 13335 of `237013b3`).

**Symptom:** A user edited or deleted a conflict copy just before a colleague's version replaced the main file. The device published that
version again, as this user's choice.

**Cause:** The choice was the main file at the time of detection. Only a delete was looked for, and only before the swap.

**Fix:** After it has installed a main file, the executor stats that file's copies. A changed one keeps the former base in its row,
and its version is then deleted without a substitute. The read of a main file does the same, because a later save was published twice
in the same way (seeds 43570 and 44753 of `f5b19bbe`).

**Rejected:** Comparing change times needs no state, but a delete and Windows have none.

**Cost:** One more `stat` per copy and install. The index flag 1024 also occurs on a copy.

**Test:** `RedundantVersionScenarioTest.copyChangeDuringAnInstallDoesNotChooseTheInstalledVersion`, `copyEditBeforeASaveDoesNotPublishThatSaveTwice`.
