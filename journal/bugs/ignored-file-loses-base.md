# A file that was ignored during a rebuild lost its base

Found by the simulator. After its rule was removed, it was withheld or in conflict with its successor.

**Cause.** The rebuild discarded the records of `shown-v1` although ignored paths were still unmatched.

**Fix.** The index keeps the records that no row has replaced, while any path is unmatched. The first fix kept them only in memory, so a restart lost them.

**Cost.** 28 bytes per such record.

**Test.** `RecoveryRaceScenarioTest.fileThatWasIgnoredDuringARebuildKeepsItsBase`, and its variant with a restart.
