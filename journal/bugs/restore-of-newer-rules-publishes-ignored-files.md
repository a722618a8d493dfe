# The undo of a copied ignore file published its ignored files

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A template with an old modification time was copied over `.fletteignore`. An undo or restore of that copy published the files that only the template had ignored.

**Cause.** `EndedRules.isEditOf` compared modification times. The restored version was newer than the template, so it passed for an edit by someone who had seen the rule.

**Fix.** An edit must also follow the time at which its predecessor was saved.

**Cost.** None measured. Rules that are replaced by a file from before their save withhold their files.

**Tests.** `WithheldEntryScenarioTest.restoreOfRulesWithANewerTime*`; `restore_of_newer_rules_publishes_ignored_files.py`.
