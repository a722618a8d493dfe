# A `touch` published a large save twice

**Found by.** Seed 51259 on d4de4b3c (I10).

**Symptom.** A file above 1 MiB replaced a directory, and was touched while it waited for the delete of the directory's children. The history got
the same bytes as two versions. Nothing was lost, and there was no conflict.

**Cause.** A waiting save has a delayed copy, which is published if the file is overwritten. The read hashed a large file only if it still had
[the copy's size and time](delayed-copy-with-equal-size-and-time.md), and took any other time for new content.

**Fix.** The read hashes every large file that has the size of its delayed copy and other metadata.

**Cost.** One more pass over a file of constant size that is rewritten while its save waits.

**Test.** `ReplacedDirectoryScenarioTest.touchOfALargeFileThatReplacesADirectoryIsNoSecondSave`.
