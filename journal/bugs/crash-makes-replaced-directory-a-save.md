# A crash makes the files of a replaced directory saves

**Found by.** An independent tester (a model), on real processes. 5f4f715c has it too.

**Symptom.** A colleague renames `Current` to `Archive`, while a user runs `rm -r Current; mv Next Current`, or creates it again. The daemon is killed or stopped 1 to 2 s later.
The new files that were not captured yet replace those in `Archive`, whose versions then are only in the history.

**Cause.** The first captured change deletes and creates the directory, and removes its stored sample. That the other files are replacements is then only in memory
(`LocalChange.hasRecreatedAncestor`), as is the set of deleted directories (`FormerFiles.getDeletedDirectories`). After a restart, they are saves of their former nodes.
That is by reading; a scenario with a crash at that point gives the symptom.

**Failed attempt.** A file with another inode counted as a replacement if its node's parent was deleted, and another directory had that path. That needs no new stored state, and the renamed version survived.
But the capture saved the old directory again, so the new file went to `Archive` as a conflict copy. And a file that is in both directories has such a parent for good: its next ordinary save
became a new file, which missed a concurrent rename.

**Fix.** Open. Both facts would have to be stored in the transaction that captures the directory, until the last of its files is captured. That was not built.

**Cost.** None, since the code is unchanged.

**Test.** Expected to fail: `RecreationTimingScenarioTest#crashAfterTheCapture*`, and `crash_makes_replaced_directory_a_save.py`, which depends on timing.
