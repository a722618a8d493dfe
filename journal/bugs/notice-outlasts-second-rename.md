# A mass-delete notice outlasted the second rename of its directory

**Cause.** A notice finds the files of a renamed directory through that directory's home path, and took the deleted path for it. After an earlier rename the two differ.

**Fix.** A stored delete also has its path below the home of its nearest moved ancestor. A merged KEEP reviews the notices, as a new file does.

**Test.** `MassDeleteScenarioTest#noticeEndsIfTheFilesSurviveTheSecondRenameOfTheirDirectory`.
