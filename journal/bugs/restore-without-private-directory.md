# Files that are restored without `.flette` are published as edits

Open, and known from the design. A backup tool that restores old files into a working copy, and never reaches `.flette` or reaches it late,
reverts colleagues' work on every device. One that deletes first publishes those deletes. The history keeps the versions, and `flette restore` undoes it.

No fix was attempted, because two histories leave the same evidence:

1. A tool restores a backup, which should change nothing on the grid.
2. A user copies the same old files back, or deletes the same files, on purpose. That must be published, within a [bounded delay](steady-deletes.md).

Only a restored `.flette` tells them apart. `StalledRestoreScenarioTest.filesWithoutThePrivateDirectoryAreEdits` requires the second result.

Tests: `restoreWithoutThePrivateDirectoryEqualsAnUndoFromTheBackup` and `restoreThatDeletesFirstEqualsADeleteBeforeARestore` of
`UndecidableCaseScenarioTest` run both histories, and require the same evidence.
