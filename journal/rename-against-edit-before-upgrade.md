# Open: an edit that 0.1.0 saved does not follow a later rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A colleague edits a file under 0.1.0 while a laptop is offline. After the upgrade the laptop renames the file and
returns. The new name has the replaced bytes and the old name the edit, with no conflict. Nothing is lost.

**Cause.** Records of 0.1.0 name no file, so each version is a file of its own, and the edit counts as a delete of the renamed
one.

**Fix.** None was attempted. Upgrading a device only after it has synced avoids it.

**Test.** `regressions/load/rename_against_edit_before_upgrade.py`, an expected failure.
