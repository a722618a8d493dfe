# An install at a power loss was taken for a save

**Found by.** The promise checker, once (U36). A sweep of scenarios reproduced the symptom; that the checker's case had this cause is an inference.

**Symptom.** A version of a document that had had a lock file arrived just before a power loss. After the reboot, a save without a read of the file conflicted with that version.

**Cause.** A reboot ends every editor, and with it the pin of the loaded version, unless the file was overwritten before the boot. That test compared the file with its row.
The row had not recorded the install yet, so the daemon's own swap looked like a save.

**Fix.** The file is also compared with the intents of its path.

**Open.** If the document is reloaded and saved just before the power loss, that save still conflicts with the version that it replaced. Both versions stay.

**Cost.** One read of the intents at a start, for each pinned document that differs from its row. Not measured.

**Test.** `LockGapScenarioTest#saveAfterAPowerLoss*`. `DeletedUnreadVersionScenarioTest#saveAfterAReload*` is the expected failure of the rest.
