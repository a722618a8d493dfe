# A move to the trash in the mount leaves evicted files behind

**Found by:** an independent tester (a model).

**Symptom:** A directory that exceeded the cache took 2 minutes to download for a move to the trash. The rename succeeded, but the
trash had only 6 of 14 files. The directory stayed on every device with the others.

**Cause:** From reading: `OverlayTree.fetchTree` fetches one file after another, and nothing keeps `CacheLimit` from evicting the
earlier ones before the rename.

**Fix.** Open.

**Tests:** `regressions/files/mount_trash_misses_evicted_files.py`.
