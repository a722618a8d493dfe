# A backup of a running device reverted colleagues' work

Found by an independent tester (a model). `tar` had read the files before `.flette` and the index. After `rsync --delete`, the
older files were published as edits and deletes.

**Cause.** Marker, change count and index agreed, and `rsync` leaves the unchanged identity file alone.

**Fix.** The index records the birth time of the root marker, which its renames keep and any restore resets. A file system without
birth times still has only the older signs.

**Test.** `RecoveredChangesScenarioTest.backupThatReadTheFilesBeforeTheStateIsRecognizedInPlace` and
`restore_live_backup_in_place.py`.
