# The cache evicted a tree during its download for the trash

**Found by.** An independent tester (a model), with `mount_trash_misses_evicted_files.py`.

**Symptom.** The trash got 6 of 14 files, and the others stayed in the folder.

**Cause.** The first files were idle before the last had arrived.

**Fix.** The check before a rename holds the tree in the cache until a minute after its last download.

**Rejected.** Repeating the download alone: it does not end if one pass takes over a minute.

**Cost.** The cache exceeds its size meanwhile.

**Tests.** `AbsentEntriesScenarioTest#cacheKeepsATree*`; the script.
