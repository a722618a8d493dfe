# Removing an excluded directory deleted it everywhere if no daemon had seen the exclusion

**Found by.** An independent tester (a model), on real processes.

**Symptom.** With the daemon stopped: exclude `Photos`, remove it from the disk, and end the exclusion. The next start published
the deletes.

**Cause.** Only a running daemon marked rows as outside the selection, and the commands left no record.

**Fix.** A selection command stores the selection that it replaces in `state/`. Before its first scan, the daemon marks the rows
outside it, and deletes the record.

**Attempts.** The first fix marked every row outside the former selection, and so undid a delete that followed the end of the exclusion.
Another tester found that (`ended_exclusion_undoes_later_delete.py`). The record now lists what was still on disk.

**Cost.** The command lists the working copy if the folder had a selection. One pass over the index after a change of a selection. A delete that was made before the exclusion, with the daemon
stopped, is undone too. An edit of `device.conf` by hand leaves no record.

**Test.** `regressions/files/excluded_removal_while_stopped.py`.
