# A save dropped a colleague's `chmod 600` from the grid's version

**Found.** An independent tester (a model) saw it once, with a document that was open during the chmod. A scenario showed it also for an offline editor.

**Cause.** An edit replaces a merged chmod of its base, and took its permissions from the editor's file. Only the devices that had installed the
chmod kept it; the editor and every later device had 0644.

**Fix.** The seal makes the edit owner-only if it replaces such a version that its row does not show. The row keeps the permissions that the file has,
so the path is unsettled until the own version is installed, and further saves before that are restricted too.

**Cost.** The editor installs its own version once. An edit that is sealed before the chmod is merged has [its own fix](edit-sealed-before-chmod.md).

**Test.** `MissedRestrictionScenarioTest.savesKeepARestrictionThatTheirDeviceDidNotInstall`.
