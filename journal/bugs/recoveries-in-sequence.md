# A second recovery repeated or undid queued work

**Found by.** `RecoveryPropertyScenarioTest`, in 10 of its first 40 seeds. It compares a history with random copies, restores and index losses with the same history without them.

| Symptom | Cause | Fix |
|---|---|---|
| A disk image that was taken during the offline rebuild of a copy published its queue again. | `ForgottenSaves.isUnknownToDisk` recognized the device's own later records only in the rebuild of a restore. | Every rebuild but that of a join does. |
| So did a backup without `state/`, if the new store seemed as old as the index. | Only the store's birth time and inode told that the journal was a copy. | The replay records that. |
| After two copies without a connection in between, a deleted conflict returned, and directories were published again. | The second rebuild dropped the merged state, since the first was unfinished. | It keeps a merged state that the first has kept. |
| A restored file stayed readable if a colleague had moved and restricted it. | The match gave its row the restriction, which was therefore never installed. | The row defers it. |

The tests of a lost queue, run with a rebuild, found three more. They are in `CopiedRootWithoutIndexScenarioTest`.

| Symptom | Cause | Fix |
|---|---|---|
| A file that was put back after its queued delete, between a copy and the first start, was deleted. | It matched the version that the delete replaces. | The rebuild records the paths that queued operations had vacated. A first attempt took every unrecorded file for a new one, and revived the files of a backup that had read them before their delete. |
| A file that was installed just before the copy returned after its delete was collected. | Its row was not written yet. | The rebuild keeps the rows of interrupted installs. |
| A rename that was not captured before the copy gets both names. | Without inode numbers it equals a duplicated file whose original the copy lacks. | Open. Both files are kept. `UndecidableCaseScenarioTest.renameBeforeACopy*` shows the equal evidence for a stopped daemon. A running one has marked the row as removed, but publishing that delete was rejected: a backup can have the mark of a file that has returned since. |

**Open.** Of seeds 1001 to 1200, run without checkpoints, 1068 fails: a restored home [keeps a lifted restriction](copied-home-misses-colleagues-chmod.md).

**Cost.** A rebuild also keeps the vacated paths and the rows of interrupted installs, and looks for its device's own later records. Not measured.

**Tests.** `RecoveryPropertyScenarioTest.recoveriesChangeNothing`. `-Dflette.firstSeed` and `-Dflette.seedCount` select other random histories.
