# A restore with `--remove-new` lifts local restrictions after a new extension in a moved directory

**Found by.** An independent tester (a model), with `remove_new_loses_access_after_new_extension.py`. 77487081 has it too.

**Symptom.** A file has mode 0640 on one device. A colleague renames its directory, adds `.locked` to its name, and restores the earlier time. It then has 0644 there.

**Cause.** The new extension ends the node, so the source that the restore names is no longer shown. `FormerAccess` has the rights only under the renamed directory.

**Fix.** If the former node has ended, the restore names the shown file that was made from it as the source (`MovedFileGuard.addRenamedFile`).

**Cost.** One index lookup for each deleted file of such a restore. Not measured.

**Test.** `RestoredSourceScenarioTest#restrictionFollows`, and `remove_new_loses_access_after_new_extension.py` on real permissions.
