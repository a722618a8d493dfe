# The history listed a later version under a file's first name

**Found by.** The promise checker's plan with rebalancing, on 0b4be7ca.

**Symptom.** `large-6.dwg` was renamed and then saved. Its directory was renamed and deleted concurrently. Once that was older than the retention,
the history listed the saved version at `large-6.dwg`, a path that it never had.

**Cause.** The delete ends the version's SAVE, so a checkpoint has only the rename's KEEP, without a source path. `PathChange` guessed the file's home path.

**Wrong guess.** The report blamed the file's own delete. That plays no part.

**Fix.** Only a first version is placed at the home path. A later one is listed at the path of its KEEP.

**Cost.** The history of the first name lists only the move, even if the kept version was an edit under that name. Derived from the code.

**Test.** `HistoryLookupScenarioTest#versionFromAfterARename*`.
