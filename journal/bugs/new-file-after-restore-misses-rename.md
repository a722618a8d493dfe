# After a restored home, new files brought back the old name of a renamed directory

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A user created or edited files in `Draft` before the first start of a restored home. A colleague had renamed it to `Issued`. `Draft` returned everywhere with those files.

**Cause.** The rename was installed during the rebuild, and the unmatched files kept the old directory. After 1 s its row lost its nodes. That step waits for new entries that have a task, and an unmatched file has none.

**Fix.** No directory loses its nodes while the index is rebuilt, or while a matched edit in it is not captured.
Without the second condition, the script failed in 2 of 6 runs: the directory lost its nodes during the edit's upload. No simulated timing shows that half.

**Wrong guess.** That the merge overtook the scan. A slow scan did not show it, and a slow search of the history did.

**Cost.** Not measured.

**Tests.** `CopiedRootScenarioTest.newFilesAndEditsFollow*`; `new_file_after_restore_misses_rename.py`.
