# The cache limit and flette free deleted the last copies of a purged folder

**Found by:** an independent tester (a model).

**Symptom:** A laptop with files on demand showed that its folder was retired, and the servers had purged it. `flette free` deleted its
files with exit code 0. If the files exceeded the cache size, the daemon deleted them by itself a minute later. No server had them.

**Cause:** `Evictions.isEvictable` and `CacheLimit.runPass` ask only whether the entry is settled and whether servers are reachable.
Neither asks whether the device may still read the folder. By reading, the same holds after `unshare`, although its files should stay on
the device.

**Fix.** Open.

**Tests:** `regressions/load/free_after_purge_removes_last_copy.py`.
