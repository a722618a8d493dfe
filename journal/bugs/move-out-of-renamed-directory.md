# A file that left a directory during the capture of its rename became a new file

**Found by.** The recorded run (V6), and an independent tester (a model) with a directory of 30,000 files.

**Symptom.** A colleague's edit stayed in the directory, and the moved file kept the replaced version, with no conflict.

**Cause.** The file's new name had claimed the source at its old path. The directory's rename then moved that row, so the file's rename was
rejected. With a claimed source, the new name did not wait for the next scan, and was captured as a copy.

**Fix.** When a directory's rows have moved, the sources at their old paths are forgotten. Their targets wait for a new `DetectionBarrier`,
which includes the scan that finds each source at its new path.

A file with conflict copies also waits for its directory's rename. Until then the copies look deleted, so only the main version survived a
concurrent delete. Seed 1003 of `StoppedDevicePropertyScenarioTest` found that.

**Considered.** The prototype made a directory's rename wait for the renames of its files. That cannot help a file that is moved while the rows are moving.

**Cost.** Such a file is captured about 1 s later. No format change.

**Tests.** `StoppedDeviceScenarioTest.editFollowsAFileOutOfARenamedDirectory`, `move_out_of_renamed_directory.py` and `move_during_large_rename_leaves_edit.py`.
