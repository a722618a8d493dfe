# A device evicts files of a purged folder

**Found by:** an independent tester (a model).

**Symptom:** After `retire-folder` and `purge-folder`, a running laptop with files on demand still evicted cached files, by the
cache limit and by `flette free`. No server had them any more. After `unshare`, `free` removed files that the laptop could not
fetch again.

**Cause:** From reading: the `canDownload` that `Folder` passes to `createOnDemandFiles` only counts 3 reachable servers, and
`Evictions.isEvictable` ignores the folder's access. `freePath` checks neither.

**Fix.** Open.

**Tests:** `regressions/files/eviction_after_purge_removes_last_copy.py`.
