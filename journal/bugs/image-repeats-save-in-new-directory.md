# A restored disk image published a large file in a new directory again

**Found by.** A scenario test, when other changes had shifted its timing.

**Symptom.** An image had an uncaptured 2 MiB file in a new directory. After it was published and deleted, the restore of the image brought back the file, or only its directory.

**Cause.** The capture ended after the log had shown the earlier publication. The save had the time of its detection, because its directory had no version, and so counted as later than the image. Its capture also created the withdrawn directory again.

**Fix.** A save may be in the image if its file's change time precedes the start. A directory whose creation is withdrawn gets the published version at once, and its publication is kept for a second capture.

**Cost.** None known.

**Tests.** `BackupScenarioTest.imageRepeatsNoSaveAtAnySpeedOfTheDisk`.
