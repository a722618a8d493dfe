# A slow save revives the versions of a conflict

**Found by.** An independent tester (a model), on real processes. 0b4be7ca passes; 82e7e11d is the cause.

**Symptom.** A user saved the main file of a conflict through a temporary file that rested for 3 s. A colleague concurrently deleted the other version.
Every device then had three versions: the save, the one that it replaced, and the deleted one. A deleted directory kept the colleague's version too, and a rename ended the conflict.
The save of a bundle does the same.

**Cause.** Such a save is now a replacement, and `RowCapture.saveFile` calls `removeVersions`. That is the delete of a main file, which keeps the other versions.
With the colleague's delete it makes two opposite choices, and both kept versions survive.

**Fix.** The slow save of a file in conflict stays a save, also in a recreated directory. See [the rule](replacement-removes-renamed-version.md).

**Cost.** Such a save [follows a colleague's rename](conflict-makes-recreated-directory-a-save.md), and replaces its predecessor there.

**Test.** `slow_save_revives_conflict_versions.py`.
