# A backup file conflicted with its predecessor in a renamed directory

**Found by.** The script `backup_file_in_renamed_directory.py`.

**Symptom.** A colleague renamed the directory of an open document. Its next save created `Draft/plan.bak`, which was moved to `Final` and
conflicted there with the previous backup file.

**Wrong guess.** It was listed as a regression of c1cc826. The script also passes on later commits: it saves at once after a sync wait, and
fails only if that is within 1 s of the merge.

**Cause.** An entry that changed within 1 s of the merge of a rename [counts as concurrent](new-file-in-retained-directory.md) with it, even
if its name was free only because the install had moved the previous file.

**Fix.** An entry that is newer than the installed move of the previous file at its path stays, as it does after 1 s.

**Attempts.** Comparing only the two files' change times also kept an offline re-creation at the old path, which `LostQueueScenarioTest` showed. The entry must be newer than the merge too.

**Cost.** `Draft` returns with that file.

**Test.** `RetainedDirectoryScenarioTest`, and the script.
