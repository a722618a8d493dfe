# `restore --remove-new` left three kinds of difference

**Found by.** An independent tester (a model). Each was reproduced.

| Symptom | Cause | Fix |
|---|---|---|
| A directory that had been owner-only stayed readable. | An existing directory needed nothing. | It is restricted before its files are written. A restore still lifts no restriction. |
| A file whose name a new directory had came back under a conflict copy's name. | All writes preceded all removals. | That file waits for the other writes, and then for the directory's removal. Removing first could lose a file that had moved into the directory, if its own restore then failed. |
| Only one name of a file with hard links was restored or removed. | Replacing it set the change time of the others, which the installer and the restore each took for a save. | The installer hashes a file of which only that time differs. The restore accepts an inode that it has found unchanged under another name. |

**Test.** `RestoreIdentityScenarioTest#restoresTheRestriction*` and `#restoresAFileWhoseName*`; `restore_of_hard_links.py`.
