# A file that a directory has replaced returns as a conflict copy

**Found by** the simulator, in about 1 of 5,000 seeds.

**Symptom.** A directory `p` is renamed, and a file `p` is created. Later a user replaces that file by a directory with a file in it.
If the directory is not published at once, as on a full grid, the deleted file returns on every device as `p.conflict-*`.

**Cause.** A new entry below the old name of a renamed directory resets the row of its parent, so that it is published as a new
directory. That also dropped the row's base, which was the file's only pending delete.

**Fix.** `ReusedDirectories` takes a directory that replaces a file for a new one, and leaves its row. No cost.

**Wrong guess.** The first seed also had a `touch` and a restart, and a scenario with those passed.

**Test.** `EntryTypeScenarioTest#directoryReplacesAFileAtTheOldNameOfARenamedDirectory`.
