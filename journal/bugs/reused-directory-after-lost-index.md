# After a lost index, a file in a reused directory name moved to the renamed directory

**Found by.** An independent tester (a model), on real processes.

**Symptom.** Offline, `Current` was renamed to `Archive` and a new `Current/plan.dwg` was saved. After the loss of the index that
file moved to `Archive`, as a conflict.

**Cause.** The rebuild matched the new `Current` to the old directory by its path, before it recovered the rename. The new one
therefore got no version.

**Fix.** A directory that this device's user has renamed cannot be at its old path, so what is there is published as a new
directory.

**Cost.** A new directory that is still empty gets no version if the rename was published before the loss.

**Test.** `FollowUpScenarioTest.newFileInAReusedNameStaysAfterALostIndex` and `lost_index_moves_file_of_reused_directory.py`.
