# A directory's recreation was captured with a later, unrelated change

**Symptom.** Seed 18199 of ed2d2aac: a `touch` published a colleague's content as a new file in a new directory.

**Cause.** Seconds earlier, the directory had been deleted and created again just as its file's delete was read. That read captured the new file as an edit, before any scan had seen the new
directory. The scan then took its reused inode number for a rename, which waits for the next change in it.

**Fix.** A file that returns below a directory whose row is marked as removed waits for the scans.

**Test.** `ReplacedDirectoryScenarioTest#directoryThatReturns*`.
