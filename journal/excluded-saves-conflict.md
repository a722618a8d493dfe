# Open: successive saves outside the selection conflict with each other

**Found by.** An independent tester (a model), on real processes.

**Symptom.** One user saves a Photoshop document, or AutoCAD its backup, several times in an excluded directory. Every save becomes a version of one conflict. Nothing is lost.

**Cause.** The file and its row are removed 3 s after each acknowledgement, so the next save has no base.

**Rejected.** Taking the device's own live version as the base. A scanner that finds its file name free again would then replace its earlier scan with no conflict.

**Not attempted.** Postponing the removal while the directory has a lock file, or for some hours after the save of a lockless type. That keeps the base and loses nothing, but frees the space later.

**Test.** `excluded_save_conflicts_with_predecessor.py`, an expected failure.
