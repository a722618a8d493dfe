# The cache evicts a file whose servers are unreachable

**Found by:** an independent tester (a model).

**Symptom:** A laptop reached 3 of 14 servers, none of which held a cached file. A new save filled the cache, and the file was
evicted. `flette open` could not fetch it.

**Cause:** From reading: the `canDownload` that `Folder` passes to `createOnDemandFiles` is true with any 3 reachable servers,
whichever hold the file.

**Fix.** Open.

**Tests:** `regressions/files/eviction_during_outage_removes_unreadable_file.py`.
