# A large save was dropped when its successor had the same size and time

**Found by.** Code review by a model. A scenario confirmed it.

**Symptom.** On a slow link, a file above 1 MiB was saved twice with the same size and modification time, as an encrypted container is. The first save never reached the history.

**Cause.** A read does not hash a changed large file, so the spool compared its delayed copy by size and time. It left out the inode and the change
time, because a rename, a chmod and a restore tool alter those without an edit.

**Fix.** If only those differ, or the file system has no change time, the read hashes the file.

**Cost.** One more pass over the file for each such read.

**Test.** `SlowLinkSaveScenarioTest.largeSavesWithEqualSizeAndTimeAreComparedByContent`.
