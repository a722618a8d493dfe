# A directory with an NFD name was never published

**Found.** By an independent tester (a model). After `mv current NAME` with the name in NFD and a new `current`, nothing in the
directory was published, and `wait` succeeded.

**Cause.** A rejected rename scanned its target by the NFC path. No row had the spelling on disk, so the scan found nothing.

**Fix.** The end of a rename whose target is not in NFC also lists the parent.

**Test.** `QueuedSaveScenarioTest.decomposedDirectoryThatIsNoRenameIsPublished`; the regression case `decomposed_directory_name`.
