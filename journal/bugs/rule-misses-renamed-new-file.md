# A rule did not stop a queued file that had got its path by a rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Offline, a user created `New folder/salaries.ods`, renamed the directory to `Payroll` and added the rule `Payroll/`. The content was uploaded. So was a new file that a colleague's rename brought under a rule.

**Cause.** `CreationFilter` classified only the path at the capture.

**Fix.** It also classifies the present local paths and the projected one. If only the projected path is ignored, the entry is withheld where it is. The queued creations under its former extensions are withdrawn with it.

**Failed attempts and wrong guesses.** Deferring the unit until the installer had moved the file never ended, because the installer creates nothing at an ignored path.

**Cost.** The result is no longer cached per unit. In a folder with rules, each queued creation costs two index lookups more; not measured.

**Tests.** `WithheldEntryScenarioTest.ruleStopsANewFileThatWasRenamed` and `ruleStopsANewFileInADirectoryThatAColleagueRenamed`; `rule_misses_renamed_new_file.py`.
