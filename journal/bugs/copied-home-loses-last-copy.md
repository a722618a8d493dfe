# A home that was copied without timestamps lost the last copy of collected files

**Found.** By an independent tester (a model). After the retention, a laptop's home was moved with `cp -r`. It then removed the files that a colleague had deleted, and kept none.

**Cause.** After a rebuild, a replaced version is known only by its dot. Its age was taken from the file's modification time, which the copy had renewed.

**Fix.** Such a file is also kept if a base checkpoint covers its dot. After a restart, any checkpoint counts.

**Cost.** A rebuild keeps outdated files whose version is older than the retention, even if it was replaced recently.

**Test.** `LastCopyScenarioTest.collectedVersionIsKeptAfterACopyWithoutTimestamps`, `copied_home_loses_last_copy.py`.
