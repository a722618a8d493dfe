# The mount keeps using a former working copy

**Found by:** an independent tester (a model).

**Symptom:** The folder moved to another directory while it was mounted, by a leave and join or by a copy and `flette reload`. The
mount then showed outdated files and accepted saves that no daemon published. `wait --until synced` exited with 0.

**Cause:** From reading: `FolderMount.runMount` gives `OverlayTree` the root once, while `AbsentTree` asks the daemon by the
folder's name. Nothing checks that the root is still the daemon's.

**Fix.** Open.

**Tests:** `regressions/files/mount_writes_to_former_root.py`.
