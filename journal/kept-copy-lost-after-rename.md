# A delete removes the version that a renamer kept

**Found by:** an independent tester (a model), as a lead.

**Symptom:** A user renames a file in conflict and deletes the main file, which keeps the copy's version. A colleague concurrently deletes the whole conflict. The kept version vanishes.

**Cause:** Not traced. It occurs if the delete is sealed before its device has merged the rename.

**Open:** No fix was attempted.

**Test:** `CopyChangeScenarioTest.copyKeptAfter*`, two expected failures. In one the renamer is offline; in the other the deleter loses its link at the commit.
