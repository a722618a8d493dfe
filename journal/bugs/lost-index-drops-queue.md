# A lost index dropped queued deletes and resolutions

Found by an independent tester (a model). A change of extension, a delete after a rename, and a resolved conflict were all undone.

**Cause.** A delete was cancelled if a new file had its content, and the other two had no record in `shown-v1`.

**Fix.** Such a delete now waits for the new file. `IndirectRemovals` records a moved file's delete at its published path, and the
versions that a resolution replaces at the paths of their conflict copies. The format is unchanged.

**Test.** `RecoveredChangesScenarioTest.changeOfExtensionSurvivesALostIndexWithoutAGap`, `deleteAfterARenameSurvivesALostIndex`,
`resolutionSurvivesALostIndex` and `lost_index_drops_queued_changes.py`.
