# A delete during an eviction is not published

**Found by:** an independent tester (a model).

**Symptom:** While `flette free` evicted 1,500 files, 6 of 300 successful deletes in the mount were never published, and a renamed
file got both names.

**Cause:** From reading: `Evictions.startEviction` marks a batch of 512 rows as out of scope before their files are removed, and
the absence of such a file is no delete. `OverlayTree.fetchPath` calls the daemon, which would end the eviction, only if the file
is already gone.

**Fix.** Open.

**Tests:** `regressions/files/eviction_drops_concurrent_delete.py`.
