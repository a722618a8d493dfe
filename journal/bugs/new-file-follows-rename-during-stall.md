# A new file became a version of the file that had its name before

**Found by:** the simulator (seeds 3868, 5677 and 8551 of `237013b3`).

**Symptom:** During a stalled upload, a user renamed the file or its directory, and saved another file at the old path. Its bytes were
also published at the new path, as an edit of the renamed file.

**Cause:** A rename waits for the running steps of its paths, and a stalled upload spools whatever is at its path. The rename then took
all spooled saves along.

**Fix:** It takes only those that were spooled before it was found.

**Cost:** None.

**Test:** `RedundantVersionScenarioTest.saveAtTheOldPathOfARenameDuringAStalledUploadStaysThere`.
