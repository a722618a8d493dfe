# A save in the mount replaced a version that no program had seen

**Found by.** An independent tester (a model), with `mount_hides_version_that_a_save_replaces.py` and `mount_save_of_evicted_file_hides_conflict.py`.

**Symptom.** A colleague's version was replaced with no conflict if an open file hid it, or if the mount had downloaded it only to delete it. The manual had listed the
latter for `rsync`, `tar` and `install`.

**Cause.** The daemon takes whatever is installed as seen. The mount installs versions that it shows to nobody.

**Fix.** The mount records the files that it has downloaded or hidden, until one is read. Before it truncates, unlinks or replaces one, it has the daemon mark the path
durably (`UnseenVersions`), and the next save there has no base. A plain delete stays a delete. The delete of an open file removes only the open version. A second
download of an evicted version counts as seen.

**Rejected.** Holding installs for readers in the mount: a viewer would keep the working copy outdated. Refusing the save with `EBUSY`: an editor that keeps its document
open could never save.

**Cost.** A new index table, `!`. One sync of the index per such file. Not measured. A save conflicts needlessly if the version was read only outside the mount.

**Tests.** `EvictedSaveScenarioTest#saveOverAnUnseenVersionConflicts`, `#markOf*`; `mount_tools_replace_unread_version.py`; both scripts; `mount_model.py`.
