# A pin is ready without the files of a link or of a recent move

**Found by:** an independent tester (a model).

**Symptom:** `flette pin` printed "ready for offline use" for a link to a directory whose files were absent. It also did so, with
0 files, right after a directory of absent files had been moved into the pinned one.

**Cause:** From reading: `OnDemandFiles.computeUsage` counts a link as a file and ignores its target. `computeCurrentUsage` awaits
the log, but not the capture of local changes, which takes 1 s for a rename.

**Fix.** Open.

**Tests:** `regressions/files/pin_ready_without_link_target.py`.
