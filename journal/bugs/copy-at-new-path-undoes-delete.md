# A conflict copy at a file's new path undid its delete

**Found by.** The simulator (seed 968).

**Symptom.** A user deleted a file whose directory a colleague had renamed. It returned, if its new path had a conflict.

**Cause.** The removal of a file is no delete once its new path shows the same version. So the new path's main file waited for the
removal to be captured. Its conflict copies did not.

**Fix.** They wait too.

**Test.** `UndoneDeleteScenarioTest#deleteIsNotUndoneByAConflictCopyAtTheNewPath`.
