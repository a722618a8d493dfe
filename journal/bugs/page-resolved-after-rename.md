# The page called a renamed conflict resolved

**Found by:** an independent tester (a model).

**Symptom:** After a colleague's rename, Keep said "already resolved", and the conflict remained.

**Cause:** The page looked for the conflict only at its old path.

**Fix:** It searches the list for the same version IDs, and shows the conflict at its new path.

**Cost:** One request per 100 conflicts, after a failed Keep.

**Test:** "a conflict that a colleague renames is shown at its new path" in `page.test.js`.
