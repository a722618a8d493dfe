# A deleted empty directory returns after a lost index

**Found by.** Simulator seed 99516 on d659c3eb (U72).

**Symptom.** A device loses its index before it has removed an empty directory that a colleague deleted. The rebuild publishes the directory as a new one.

**What was tried.** 12 scenarios on a disk without inode numbers: a stop or a crash at the removal; a lost index, a copied root or a lost journal too; and a retention of 8 s or 1 hour.
The directory returns only if the journal is lost and the delete is collected. The seed was not replayed.

**Cause.** Nothing then shows that the directory was ever synced. A file in that state is withheld, but `FileMatcher.mustWithhold` omits directories.

**Fix.** Open. A directory's row has no time, and the installer removes an empty one that has no version. So withholding would delete the new empty directories of every join, by reading. It needs a reported state of its own.

**Test.** `CollectedVersionScenarioTest#emptyDirectoryWhoseDelete*`, an expected failure.

**Not reproduced within the retention.** Up to 60 scenarios on a disk without inode numbers varied the directory's origin (created, renamed, below a renamed parent, surviving a delete),
the loss (index, journal, a copied root) and the time of the crash. The directory returned in none.

**Cost.** None, since the code is unchanged.
