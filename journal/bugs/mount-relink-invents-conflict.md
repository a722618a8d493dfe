# Replacing a symbolic link in the mount makes a false conflict

**Found by:** an independent tester (a model).

**Symptom:** A user read and followed a link in the mount, and then ran `ln -sfn`. That made a conflict, and colleagues kept the
former target under the link's name.

**Cause:** From reading: `OverlayTree.readLink` answers from the absent entry without fetching it, so no use of a link in the
mount makes its version seen.

**Fix.** Open.

**Tests:** `regressions/files/mount_relink_invents_conflict.py`.
