# In the mount, a save in place with the unread version's size and time replaces it

**Found by.** An independent tester (a model), with `mount_save_with_installed_time_hides_conflict.py`. It is the rest of what 0cb8766a fixed.

**Symptom.** `rsync -tI --inplace` or `cp -p` writes other bytes with the same size and modification time over a version that no program has read. There is no conflict.

**Cause.** `UnseenVersions.observeCapture` skipped a capture whose inode, size and time were those of the row, whatever its hash.

**Fix.** It skips it only if the content is equal too. For a large file, which has no hash yet, that is the change time.

**Cost.** From the code: a `chmod` of a large file that still has a mark counts as a save over it.

**Tests.** `EvictedSaveScenarioTest#saveInPlaceWithTheSizeAndTime*`, and the script.
