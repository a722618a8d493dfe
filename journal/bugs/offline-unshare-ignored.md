# An offline unshare signed nothing and reported success

**Found by.** An independent tester (a model), on real processes.

**Symptom.** `unshare --offline` in a home that lacked the grant exited with 0, as did `publish`. The device kept its access.

**Cause.** The command signed only if the local copy showed access.

**Fix.** It always signs, unless an offline statement already ends that access. The rebase raises the
generation above the newest grant and rotates the current key. Other offline commands that sign nothing now say so.

**Cost.** A repeated `unshare` rotates the key again.

**Test.** `ConcurrentAdministrationTest`, `regressions/load/offline_unshare_ignored.py`.
