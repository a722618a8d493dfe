# An edit after a restore conflicts with its base if the backup had an uncaptured rename

**Found by:** an independent tester (a model).

**Symptom.** A home is backed up after a directory's rename and before its capture. The rename is published, and a colleague renames the directory again.
The backup is restored, and a file in the directory is edited before the first start. The edit conflicts with the version that it replaced.

**Promise.** An edit that was made after seeing a version replaces it without a conflict.

**Cause.** Not traced. The file's record has the directory's first name, the file its second and the live version its third, so `EditMatcher` probably finds no base.
77487081 is wrong too: it publishes the edit as a new file under the second name.

**Fix.** Open.

**Tests.** `regressions/files/edit_after_uncaptured_backup_invents_conflict.py`

**Cost.** None, since the code is unchanged.
