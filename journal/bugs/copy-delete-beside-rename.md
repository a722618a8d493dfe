# A rename just before a copy's delete left only the deleted version

**Found by:** an independent tester (a model).

**Symptom:** Two authors each kept their own version, and one also renamed the file. Only the version that this user had deleted
remained.

**Cause:** The renamed file's row moved, and the copy's row kept the old owner path. No main file was found there, so the copy's
version was simply deleted.

**Fix:** `CopyOwners` finds the owner through the file's identity, and waits while its rename settles. The renamed file is not
replaced while such a copy's delete is pending.

**Cost:** None.

**Test:** `CopyChangeScenarioTest.copyDeleteBesideARenameStillConflictsWithTheOppositeChoice`,
`copy_delete_with_rename_hides_conflict.py`.

**Follow-up:** The first fix took any main file at the new path for the owner, and published one that the user had never seen
beside the copy (the simulator, seed 5640). The main file must now have moved from the copy's own owner path. Only that seed shows it.
