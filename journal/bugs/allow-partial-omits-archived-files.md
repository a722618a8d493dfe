# `backup restore --allow-partial` drops the archive of a reopened folder

Found by: an independent tester (a model).

**Symptom.** A folder is backed up, changed, archived, backed up again and reopened. Most servers are lost, and the next run copies nothing.
`backup restore --allow-partial` writes the tree of the first run, with exit code 0: an old version, and no file that only the archive has. The warning names neither.
0b4be7ca restores the archive; f028f69e introduced this.

**Cause.** `BackupMilestones.precedesPartialRun` discards the archive after any partial run of the open folder. That run's log need not have the archive's changes.

**Fix.** `--allow-partial` takes the partial runs only if they have copied any change. Two comparisons with the archive's vector failed, because a milestone's vector has no meaning. Otherwise it restores the archive, with a warning.

A restore from such runs still lacked archived files, and did not name them. It now reads the archive afterwards, whose versions keep their dots. A version is accounted for if the output has it, or if the
runs have its save and no path shows it, since only a change after the archive can have replaced it. Every other file is reported as skipped, with the archive's ID, and the exit code is 1.

**Option.** Writing those files too. Without the missing changes, nothing says whether the archive's version or the runs' is newer, or whether a later change has deleted it. `--milestone ID --path` gets them.

**Cost.** From the code: one more pass over the archive's entry pages. A file that was moved out of `--path` after the archive is named needlessly.

**Tests.** `MilestoneScenarioTest#partialRun*` and `#restoreOfAPartialRunNames*`; `regressions/load/allow_partial_omits_archived_files.py`.
