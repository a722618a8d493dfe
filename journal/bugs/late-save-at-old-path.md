# A late save through a hidden handle went to the old path

**Found by.** An independent tester (a model), from the code. The simulator reproduced it.

**Symptom.** A document was replaced while a handle that the system hides was open, and then renamed. If over 1,024 files had been replaced since,
a save through the handle appeared under the old name, instead of as a conflict at the new one.

**Cause.** A rename updated only the retained files that are in memory.

**Fix.** The index also lists the retained files by path. The first start after an upgrade fills that table.

**Rejected.** Reading all rows for each rename: there are up to 250,000, and a renamed directory arrives as one move per file.

**Cost.** One more index row per retained file, and two range reads per move while there are any.

**Test.** The renames in `RetainedFileLimitScenarioTest`, which had checked only that the save is published.
