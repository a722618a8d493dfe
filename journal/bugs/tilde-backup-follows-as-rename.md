# A slow save with a `~` backup moved the unread version away

**Found by:** an independent tester (a model).

**Symptom:** A loaded `house.skp` was renamed to `house~.skp`, as SketchUp does on macOS, and saved 4 s later. A colleague's unread version ended
in the backup file, and nothing was flagged.

**Cause:** Only another extension or a stem followed by a dot counted as a backup name, so the rename was published as a move.

**Fix:** A stem followed by `~` counts too.

**Cost:** A concurrent edit does not follow a user's rename to such a name.

**Test:** `LocklessEditorScenarioTest.slowSaveWithATildeBackupIsAConflict`; the script `lockless_save_with_backup_rename`.
