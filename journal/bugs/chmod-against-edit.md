# A chmod revived a deleted file and conflicted with an edit

**Found.** By two independent testers (models); the second saw it when only the change time of a private file moved after an
upgrade from 0.1.0.

**Cause.** New permissions were published as an ordinary version with the old bytes.

**Fix.** That version is a substitute for its base, so a merged edit or delete of the base replaces it. It is not published if its
content is no longer live.

**Cost.** The permissions are not carried over to the edit on other devices. [Another entry](substitute-against-concurrent-edit.md) covers a chmod and an edit that are both sealed.

**Test.** `PermissionChangeScenarioTest`; the regression case `chmod_against_edit`.
