# A move out of the mount deleted an unlisted conflict copy

**Found by.** An independent tester (a model), with `mount_move_out_deletes_unlisted_conflict_copy.py`.

**Symptom.** `mv Project OUTSIDE` copied one version of an absent conflict, and deleted both.

**Cause.** An absent path was listed as one version. Its download installed the copies after `mv` had read the directory.

**Fix.** The listing has the installer's projection: its main version, and each copy that is not installed. A copy's name fetches its owner.

**Cost.** The lookup of a missing name with a conflict marker reads its whole directory. Not measured.

**Tests.** `AbsentEntriesScenarioTest#conflictCopy*`, `#fileWithTheNameOfADirectory*`; the script.
