# In the mount, a save whose backup keeps the extension replaces an unread version

**Found by.** An independent tester (a model), with `mount_backup_with_same_extension_hides_conflict.py`. By reading, a regression of a59d0267.

**Symptom.** A program renames a never-fetched file to `Backup/roof.dwg`, `~plan.dwg` or `site.old.dwg`, writes the document, and deletes the backup.
The colleague's version is in no working copy, and there is no conflict. It breaks BR3.

**Cause.** `UnreadBackups.isBackupOf` marks the document only if the extension changes or the name grows at its end.

**Failed attempt.** The mount also marked a name that an unread file had left, when a program created it again. The script passed, and so did the cases of `mount_rename_invents_conflict.py`.
But `mv a.txt old/; echo new > a.txt` became a conflict in which the archived version took its former name back, which is [the bug](mount-rename-invents-conflict.md) that a59d0267 had fixed.
Both histories make the same calls until the backup's delete, which can follow the capture of the save. By reading, the attempt also missed a save that renames a temporary file to the vacated name. It was not kept.

**Open.** The delete is the only evidence, so a fix must publish the deleted version again at the document's path, as `DeletedUnreadVersions` does. That was not built.

**Cost.** None, since the code is unchanged.

**Test.** That script, an expected failure.
