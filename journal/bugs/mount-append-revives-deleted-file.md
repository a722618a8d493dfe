# In the mount, a file returns if it is deleted right after an append

**Found by.** An independent tester (a model), with `mount_append_revives_deleted_file.py`: 10 of 60 files. A regression of b157e4a8: 77487081 passes.

**Symptom.** `echo line >> a.txt; rm a.txt` or `echo line >> a.txt; mv a.txt a.txt.1` on a never-fetched file leaves `a.txt` on every device, without the line.
It breaks BR2 and OD14. No version is lost.

**Cause.** From reading the code: the file is still unread after the append, so the delete marks its path. If the append is captured after that, `UnseenVersions.observeCapture`
takes it for the save that the mark awaits, and makes it concurrent. The delete then removes only the append's version.

**Fix.** The daemon remembers the file's metadata at the mark. A capture of that state, or of an earlier one, leaves the mark for the next change.

**Cost.** From the code: none. After a restart that record is gone, so a still uncaptured append conflicts.

**Tests.** The script; `EvictedSaveScenarioTest#changeThatPrecedesTheMark*`.
