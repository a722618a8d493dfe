# An eviction made an unread version the base of a stale save

**Found by.** An independent tester (a model), with `evicted_lockless_document_overwritten.py`.

**Symptom.** The save of a loaded `facade.psd` replaced a colleague's unread version with no conflict, after its eviction and a restart or the removal of its directory.

**Cause.** The evicted row was restored as the save's base. Only a write event corrected that, and a directory without such a document is not watched. In the script's
`rename` case the mount downloaded the version to delete it; see [that bug](mount-replaces-unseen-version.md).

**Fix.** An unread version is not recorded as a base at its eviction. The record is also stored under the home path of its node, so it follows renames, after which a save
had conflicted with its own predecessor.

**Cost.** None. Rows of earlier releases are still found by their path.

**Tests.** `EvictedSaveScenarioTest#evictedUnread*`, `#evictedBaseFollowsARename`, `#editAfterTheRename*`; the script.
