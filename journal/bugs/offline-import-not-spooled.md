# An offline save that counted as an import was not spooled

**Found.** By an independent tester (a model). Of four photos of 1 MiB that were copied in offline and then overwritten, the
history lacked the fourth original.

**Cause.** Only the interactive lane was spooled, so that an import could not use up the budget.

**Fix.** Imports are spooled within a budget of their own, and leave the disk space of the saves' budget free. `status` names a
queued save that has no copy, and the reason.

**Cost.** An offline import copies up to 2 GiB or 20,000 files. A spooled row has one more optional field.

**Test.** `QueuedSaveScenarioTest.overwrittenFilesOfAnImportAreKept`, `statusReportsAnExhaustedSpool`; the regression case
`offline_import_not_spooled`.
