# A directory's row with a deleted file was taken for a duplicate

**Found by.** Seed 4317 on 7a8d8b82 (P2).

**Symptom.** A file replaced the directory `d/e`, and was deleted with `d` within 1 s, while a colleague renamed `d`. It returned under the new name.

**Cause.** The overwritten save is captured while the directory still has child rows, so its version is stored in the directory's row. The installer waits for the removal of
a moved file, but skipped every directory row. It installed the version at the new path, and the next save at the old one took the row for a duplicate, whose removal is no delete.

**Fix.** The installer waits for each removed row that has a file's version. A directory's row is never a duplicate of a file.

**Test.** `ReplacedDirectoryScenarioTest#deletedFileThatReplacedADirectory*`.
