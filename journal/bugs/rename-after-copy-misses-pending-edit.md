# An offline rename after a move to another disk missed an edit that was still downloading

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A colleague's edit was merged but not installed when the working copy was copied. Still offline, the user renamed the file. The edit stayed under the old name, and the new name was published as a new file with the replaced version.

**Cause.** The rebuild cleared the local rows, and matched files offline only with live versions. A file that showed a replaced version had no base until the history search, so its rename was not captured as one.

**Fix.** The rebuild of a whole copy keeps the rows whose version is no longer live at their path, and matches a file with its own.

**Cost.** One optional table, which is empty outside such a rebuild.

**Tests.** `CopiedRootScenarioTest.offlineRenameTakesAlong*`; `rename_after_copy_misses_pending_edit.py`.
