# A published `chmod 600` was lost to an edit with a new extension

**Found by.** An independent tester (a model), on real processes.

**Symptom.** An offline colleague edited an owner-only file and changed its extension, or saved it with a backup file. The new name was readable on every device.

**Cause.** A seal restricted a new name only if its segment also had the old name's delete, and the content was unchanged.

**Fix.** A draft is restricted if its inode had another name whose merged restriction the working copy has not installed.

**Cost.** Without inode generations, a new file that reuses the inode of such a file can become owner-only too.

**Open.** If the edit precedes the rename and the daemon restarts before it is online, the old name's row is in the spool and is no rename candidate.

**Test.** `MissedRestrictionScenarioTest#editedFileWithANewExtension*`, whose case with that restart is an expected failure, and `chmod_lost_to_edit_with_new_extension.py`.
