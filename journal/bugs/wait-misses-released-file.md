# A wait missed a file that was released while it ran

Found by the simulator: seeds 3105035 and 3111254 on 0b4be7ca.

**How it showed.** A wait was running offline when the user published a withheld file. It then succeeded, with that file on 8 servers.

**Cause.** A wait lists the withheld files at its end, and awaits only the work of its own generation. The released file was in neither set.

**Fix.** A wait starts again if a release has happened since its call. That includes the wait before a milestone.

**Cost.** Not measured.

**Test.** `CollectedVersionScenarioTest#runningWaitCoversAFileThatIsReleasedMeanwhile`. With the fix, both seeds pass on their commit.
