# A sync wait succeeded while a renamed file was missing

**Found by:** a scripted scenario, during the analysis of the simulator's failures.

**Symptom:** With 9 servers, the wait succeeded although a file that had survived a delete by its rename was in no working copy.

**Cause:** The republication ended normally when the device could not write, or could not read the history.

**Fix:** The wait gives other devices 30 s to publish the file, and then fails and names its path.

**Cost:** Such a wait takes 30 s and fails.

**Test:** `MissingRenameScenarioTest.syncedWaitNamesARenamedFileThatNoDeviceCanPublishAgain`.
