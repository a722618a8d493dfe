# An undo's rename of a directory publishes the ignored files in it

**Found by.** An independent tester (a model), with `undo_rename_publishes_ignored_files.py`. 045537e3 has it too.

**Symptom.** An undo renames a directory back on the device that runs it. The files in it that a rule with the directory's path covered are published, with exit code 0.
That happens even if the undo also restores the rule that covers them under the former name.

**Cause.** `UndoMoves` renames on the disk, as a user would, so the ignored entries move too, and nothing withholds them. It waits for the publication of each round,
and `DeviceUndo` restores `.fletteignore` only afterwards. An installed rename leaves ignored entries behind.

**Fix.** `MovedTreeCheck` lists the directory's tree before the rename, also in a dry run. If an ignored entry would not be ignored at the target, the directory is skipped with that reason.

**Cost.** That listing, and the user has to move the entry or add a rule before repeating the undo. An entry that is created between the check and the rename still moves.

**Test.** `UndoPredecessorScenarioTest#skipsADirectoryWithAnOpenOrIgnoredFile`.
