# A stale save in a new directory replaced an unread version

**Found by.** An independent tester (a model): `bundle_save_replaces_unread_version.py`.

**Symptom.** An application saved a loaded document by creating its directory again. A colleague's unread version left every working copy, with no conflict.

**Cause.** Only a write event showed that a pinned document was overwritten, and a new directory has no watch.

**Fix.** So does a read that finds another inode with other bytes.

**Cost.** Not measured.

**Test.** `StaleBundleSaveScenarioTest`.
