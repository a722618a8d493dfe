# `backup restore --allow-partial` drops the archive of a reopened folder

Found by: an independent tester (a model).

**Symptom.** A folder is backed up, changed, archived, backed up again and reopened. Most servers are lost, and the next run copies nothing.
`backup restore --allow-partial` writes the tree of the first run, with exit code 0: an old version, and no file that only the archive has. The warning names neither.
0b4be7ca restores the archive; f028f69e introduced this.

**Cause.** `BackupMilestones.precedesPartialRun` discards the archive after any partial run of the open folder. That run's log need not have the archive's changes.

**Fix.** `--allow-partial` takes the partial runs only if they have copied any change. Two comparisons with the archive's vector failed, because a milestone's vector has no meaning. Archive and runs are not merged, so such a restore can still lack archived files; it warns that its view is partial. Otherwise it restores the archive, with a warning. `MilestoneScenarioTest#partialRun*` tests that rule.

**Cost.** Not measured.

**Tests.** `regressions/load/allow_partial_omits_archived_files.py`
