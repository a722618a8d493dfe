# An extracted fixture could look like a rename

**Found by.** `bin/test` on 2 cores, on 5f4f715c.

**Symptom.** In `FormatFixtureTest`, one of 100 deleted files returned after the upgrade from 0.1.0.

**Cause.** The test's setup. The fixture was written on a disk with the same range of inode numbers, so 12 of its 100 empty files got a sibling's recorded number in one extraction.
If the two also have the same time, that is the evidence of a rename, which survives a delete. A file that was given such an inode on purpose gave the same report.

**Fix.** `RecordedInodes` gives those files other inodes after the extraction. The forced case then passes. No check changed.

**Wrong guess.** The slow machine.

**Cost.** None in the product.
