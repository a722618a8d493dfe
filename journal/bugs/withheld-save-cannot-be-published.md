# A withheld save of a disk image could not be published

**Found by.** The simulator (seed 2799 of `e11b602`).

**Symptom.** `flette folder withheld --publish` succeeded, and the file was withheld again.

**Cause.** The next read repeated the check for saves that an image may have published, until the daemon restarted.

**Fix.** `RestoreDetector` skips that check for the paths that their user has released.

**Test.** `DiskImageScenarioTest.savesThatWerePublishedAndReplacedAreWithheld`.
