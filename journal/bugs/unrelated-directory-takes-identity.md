# A new directory was taken for one that had just replaced another

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After `rm -r Current; mv Next Current; cp -a Template Other`, a colleague's edits of `Next` arrived in `Other`.

**Cause.** A vanished directory without a recorded inode is matched by the names of its children. `Next` counted as such once its inode was recorded at `Current`.

**Fix.** A directory whose inode was ever recorded is matched only by that inode.

**Cost.** None.

**Tests.** `DirectoryIdentityScenarioTest.directoryThatReplacesAnother*` and `edits_follow_unrelated_directory.py`.
