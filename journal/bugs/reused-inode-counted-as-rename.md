# A reused inode number counted as a rename over a file

**Found by.** `FormatFixtureTest` with the archive of ccf68664, in 3 of about 15 runs, once on that release's own code.

**Symptom.** A device that had missed the delete of 100 empty files published a few of them as new, so they returned everywhere.

**Cause.** The extraction gave the files new inodes. Some numbers were presumably those of other rows, since the archive was made on the
same disk, and files that were written together have equal sizes and times. `Source.matchesFile` compared those three values but not the
generation, so the device published a delete and a creation, as for a rename over the file.

**Fix.** It also compares the generation. A first reading had dismissed reused inodes, because `RenameProbe` does compare it.

**Test.** `RenameCandidatesTest`.
