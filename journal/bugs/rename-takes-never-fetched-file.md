# The rename of a new file takes a never-fetched file with it

**Found by:** an independent tester (a model).

**Symptom:** A paused laptop with files on demand created a file under the name of a colleague's file that it had never fetched,
and renamed it. The colleague's file got the new name on every device, as a side of a conflict. If the user also deleted the new
file, the colleague's stayed under that name without a flag.

**Cause:** Not traced. The result suggests that the new file becomes a version of the absent entry's node, so that its rename
moves that node. A device whose index lacks the colleague's file keeps both apart.

**Fix.** Open.

**Tests:** `regressions/files/rename_takes_never_fetched_file.py`.
