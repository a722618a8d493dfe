# After a replay, a missed save could follow the first files of an import

`LostIndexScenarioTest.missedSaveIsInstalledBeforeAMissedImport` began to fail after an unrelated change of timing. With 11 further seeds, 3 of 12 failed, and 1 of 12 before that change.

**Cause.** The saves that a replay had hidden were requested first, but in the import's lane, whose batches end in any order.

**Fix.** Up to 64 such saves keep the interactive lane. All 12 pass.
