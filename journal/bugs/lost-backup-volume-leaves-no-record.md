# A lost backup volume left no record of what it had

**Found by.** A tester (a model).

**Symptom.** `backup verify` exited with 0 after a folder's directory was removed, and called a lost volume repaired although its tree could not be restored.

**Cause.** Only a volume listed its own commits, bases, milestones and run. Without it, nothing showed that they had existed, so any later run counted as a repair.

**Fix.** Each volume has a summary in another directory, with its entries and no chunks. A lost volume is now verified like damaged chunks, and counts as repaired only if every
entry is whole again. That also shows a loss of the newest volumes. The key is suspected only if there are files and it opens none.

| Rejected | Why |
|---|---|
| One list of the folders and their volume counts | It changes in place, and does not tell whether a repair was complete. |
| Each run repeats the earlier runs' entries | It grows quadratically, and is lost with the directory. |

**Test.** `OffsiteBackupScenarioTest#reports*`, `#lostVolumeWith*` and `#firstRunOnAFullDisk*`.
