# A delete during an eviction was not published

**Found by.** An independent tester (a model), with `eviction_drops_concurrent_delete.py`.

**Symptom.** 6 of 300 deletes during `flette free` left their files on every device, and a renamed file had both names.

**Cause.** An eviction marks its rows so that their absence is no delete. If it found the file gone, the mark stayed.

**Fix.** An attempt that ends with its row, and not in a swap, has removed nothing. It clears the mark, so the absence is the user's. After a crash the mark stays, and
such a file is downloaded again.

**Cost.** None. A file that is renamed in that window can become a new node.

**Tests.** `EvictedSaveScenarioTest#changeDuringAnEvictionIsPublished`; the script.
