# Open: a directory that survived a delete vanishes with its last file

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A new file keeps its directory against a concurrent delete. When a user later deletes that file, the empty directory goes too.

**Cause.** The directory's version is deleted. Only its children imply it.

**Fix.** None was attempted. The device could publish the directory again when its user deletes a child. But a device that has merged
`rm -r` before its scan finds an offline delete of one file has the same rows, and would revive the directory everywhere.

**Test.** `regressions/files/surviving_directory_vanishes.py`, an expected failure.
