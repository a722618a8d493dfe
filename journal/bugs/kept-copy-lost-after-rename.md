# A delete removed the version that a renamer kept

**Found by:** an independent tester (a model), as a lead.

**Symptom:** A user renamed a file in conflict and deleted the main file, which keeps the copy's version. A colleague concurrently deleted the
whole conflict, and sealed that before merging the rename. The kept version vanished.

**Cause:** There were two.

1. Offline, the move of a file whose delete had settled protected no version, not even that of a copy. The delete also replaced every location.
2. Online, the delete of the main file replaces the move by a location without dots. The merged state then cannot tell a delete that missed the
   rename from one that saw it.

**Fix:**

1. The move names the unchanged copies that were on disk at the delete. A delete keeps a location that names only other deleted versions.
2. The record can tell, by its written path. The author of the location without dots publishes its main file again when it merges such a delete.

**Failed attempt:** Protecting every unchanged copy revived one that had been moved over the main file, because the device installs it again beside the
new name when it reconnects. Only copies that are older than the delete count.

**Rejected:** A location that names the remaining version revives it after two deletes that both saw the rename. One location per version would need no
record, but changes every rename of a conflict and its history.

**Cost:** One read of the index per merged delete. In case 1 the kept version can be missing for 15 s.

**Open:** Case 2 remains after the rename of a directory, if that author is gone or returns through a checkpoint, or if the colleague's delete arrives in the
second before the main file's is published.

**Test:** `CopyChangeScenarioTest.copyKeptAfter*` and `conflictThatIsRenamedAndDeletedOfflineStaysDeleted`. The one with a delete that arrives in that second is an expected failure.
