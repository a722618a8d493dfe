# Changing a link in the mount conflicted with the link that was read

**Found by.** An independent tester (a model), with `mount_relink_invents_conflict.py`.

**Symptom.** `ln -sfn` made a conflict.

**Cause.** An absent link is read without a download, so it was never seen.

**Fix.** A rename over a link that was read fetches it first, also offline.

**Cost.** None.

**Tests.** The script.
