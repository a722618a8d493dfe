# Two permission changes undid a concurrent delete

**Found by:** an independent tester (a model), on real processes.

**Symptom:** A file that a laptop had deleted offline returned, after a colleague had changed its mode twice.

**Cause:** A delete replaced only the direct substitutes of its base.

**Fix:** The delete of a file replaces every change of permissions that keeps its save, as an edit does.

**Cost:** None. The delete of one version of a conflict still replaces only a direct substitute, because a later one may continue a colleague's choice.

**Test:** `PermissionChangeScenarioTest.offlineDeleteReplacesTwoPermissionChanges`; `second_chmod_undoes_delete.py`.
