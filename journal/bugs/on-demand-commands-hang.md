# Pin and free do not return in a folder that cannot sync

**Found by:** an independent tester (a model).

**Symptom:** `flette pin` in an unshared folder, and `flette free` while the root was missing, printed nothing and had not
returned after 40 s. In an exploratory run, the interrupted `free` removed the pin and the files once the root was back.

**Cause:** From reading: `Pin.awaitDownloads` checks only for a pause and the count of reachable servers. `Evictions.evictPaths`
waits for a listing, which a paused folder does not complete.

**Fix.** Open.

**Tests:** `regressions/files/on_demand_commands_hang.py`.
