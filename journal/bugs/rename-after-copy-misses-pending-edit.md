# An offline rename after a move to another disk missed an edit that was still downloading

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A colleague's edit was merged but not installed when the working copy was copied. Still offline, the user renamed the file. The edit stayed under the old name, and the new name was published as a new file with the replaced version.

**Cause.** Probably that the rebuild clears the local rows, and matches files offline only with live versions. A file that shows a replaced version has no base until the history search, so its rename is not captured as one.

**Fix.** Open.

**Tests.** `rename_after_copy_misses_pending_edit.py`.
