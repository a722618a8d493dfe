# An eviction removed the last copy of a purged folder

**Found by.** An independent tester (a model), with `free_after_purge_removes_last_copy.py` and `eviction_after_purge_removes_last_copy.py`.

**Symptom.** `flette free`, and the cache by itself, deleted files that no server had any more.

**Cause.** An eviction asked only whether the version had been acknowledged.

**Fix.** Nothing is evicted without read access, which a retirement ends. `free` refuses, and names the cause.

**Cost.** None. A device that is offline and has not heard of the retirement still obeys `free`.

**Tests.** `PinScenarioTest#retiredFolderIsNeitherFreedNorEvicted`; both scripts.
