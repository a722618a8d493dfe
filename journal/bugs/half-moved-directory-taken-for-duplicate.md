# The rename of a half-moved directory was published as new files

**Found by.** Seed 55063 on d4de4b3c.

**Cause.** While a local rename settled, a colleague's rename of the same directory was partly installed. After a restart, the directory and its children were duplicates
of those at the colleague's name, so it was no source of a rename, although a conflict copy below it had not moved. A replaced version returned with the new files.

**Fix.** A duplicate directory is a source if one of its first 32 descendants is a file without a duplicate.

**Test.** `RenameIdentityScenarioTest#settlingRenameSurvivesTheInstallOfAnotherRenameAndACrash`.
