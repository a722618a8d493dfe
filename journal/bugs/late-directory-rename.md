# The entries of a new directory moved with the one that had its name before

**Found by** an independent tester (a model) on real processes, and by the simulator, in which it was the most frequent cause.

**Symptom.** With the daemon stopped, a user moves `Current` into an archive and fills a new `Current`. Files that were copied or moved there
went to the archive on every device. In the simulator, a save in the new directory was also published as a version of the archived file.

**Cause.** The device worked in the new directory before it found the old one's new name. Four things then went wrong:

- Rows stayed correctly, but a suspected restore delayed the new directory for 30 s, so other devices moved them as left behind.
- An install took a new subdirectory over before its scan, so it got no version, with the same result.
- Rows were told apart only among the direct children, so everything below a name that both directories have moved.
- Spooled saves moved with the row of their path.

**Fix.** The first scan suspends a directory that has another inode until the other scans have ended, at most for 30 s. For the remaining
orders, `SuccessorRows` keeps every row and spooled save that postdates the new directory, and `RowMover` publishes their directories without delay.

**Wrong guess.** The report blamed the comparison of change times. A trace on real processes showed that the rows had stayed.

**Regression.** The first version recorded the new directory's inode even where that is always 0, as on Windows, and then missed every later
rename of a directory. The simulator's races found it.

**Cost.** After a start, changes in a replaced directory wait for the end of the first scan.

**Test.** `LateDirectoryRenameScenarioTest`, `stopped_archive_deletes_copies.py` and `stopped_archive_takes_moved_file.py`.

**Seed 46037 on 3abef747.** A colleague's new file was installed in the new directory before the rename was found, and was then published as moved there. A file of another author that was
born after that directory, and never moved, now follows the rename: `RenameIdentityScenarioTest#fileThatIsInstalledInTheSuccessor*`.
