# Replacing a directory emptied a colleague's renamed one

**Found by.** An independent tester (a model), on real processes.

**Symptom.** One device ran `rm -r Survey` and at once created or moved a new `Survey` there. Another had renamed the old one. The renamed
directory lost all its files and got the new ones. With a file at the old name, the renamed files vanished too.

**Cause.** The name was never absent for 1 s, so the directory kept its row and ID. The deletes below it counted as those of single files.

**Fix.** A scan that finds another inode samples up to 32 of the directory's files. If all are absent when the first delete below it settles, the
directory's row becomes a queued delete and the present directory is new. A directory that a file replaces is marked as removed.

**Rejected.** Deciding at the scan: `mv D E; mkdir D` looks the same until the detection barrier has passed. Deciding by the inode alone:
applications save a bundle by replacing its directory, and that save must conflict with a colleague's.

**Limits.** A replacement that has one of the sampled names is still a save. So is one on a file system without inode numbers, if the watcher misses it.

**Later fixes.** The files were still lost if the daemon stopped between the scan and the first settled delete, so the sample is now stored. Without inode numbers, the
watcher's removal event takes the sample. The previous inode is no evidence after a restart, because ext4 gives the new directory the same number.
`RenameLossScenarioTest#renameSurvivesAReplacement*` shows both.

**Cost.** One index read of at most 256 entries per replaced directory, and at most 2,048 samples, each kept for 15 minutes.

**Test.** `DirectoryReplacementScenarioTest`, `regressions/load/replaced_directory_empties_renamed_one.py`.
