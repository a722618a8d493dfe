# reload did not apply a selection after a followed rename

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The user set the selection back to its value from before the rename. `reload` reported success and changed nothing.

**Cause.** It compared the file with the settings of the start.

**Fix.** Once a selection has followed a rename, the next reload restarts the node.

**Cost.** None measured.

**Test.** `regressions/files/reload_after_followed_rename.py`.
