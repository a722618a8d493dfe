# A restore refused a new export, and duplicated moved files

**Cause.** A restore follows files by identity, but had one answer for two different situations, twice. A file that was created again under a deleted one's name counted like one that was renamed there.
A file that had moved out of the restored directory counted like a deleted one.

**Fix.** A chosen version replaces a file that was never renamed, if its own file is deleted. A restore to a time still skips it, since nobody chose that path.
A file that lives elsewhere stays there: it is unchanged, or skipped with its present path.

**Tests.** `RestoreOutcomeScenarioTest.chosenVersionReplaces*` and `directoryRestoreDuplicatesNoMovedFile`.
