# A stale save was missed after a reboot, or while its rename settled

**Found by.** Code review by a model.

**Symptom.** A stale save replaced a colleague's version with no conflict in two cases. It was made while the daemon was stopped, and the machine then rebooted. Or it
replaced the file within 1 s of its rename.

**Cause.** A reboot ends every editor, so the start dropped all unread versions, also those that had already been overwritten. A rename is probed twice, and a new inode
at the second probe made it a delete and a new file.

**Fix.** A start keeps an unread version whose file was overwritten before the boot. The rename of an unread version stands if its target is replaced, once a probe
or a batch of events has shown it. On macOS and Windows, a delete and a creation in one batch look the same, and give a conflict. Without events, the case is [undecidable](../stale-saves.md#what-stays-undecidable).

**Tests.** `StaleSaveScenarioTest#staleSave*`.
