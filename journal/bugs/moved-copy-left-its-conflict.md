# A conflict copy that moved with its main file left the conflict

**Found by.** Random histories on real devices (E19); seed 47051 on 8dc5638d; seed 4362 on 11c5e953.

**Symptom.** A conflict was no longer flagged, and its copy was an ordinary file on every device.

**Cause.** Some renames of a directory are captured file by file: an exchange of two directories, a rename whose old names are all used again, and one that a file's postponed
rename overtakes. The copy's new path then counted as its user's rename of the copy.

**Fix.** Detecting each of those renames would leave the next one open, so the rule is about the copy. One that keeps its name and is beside its main file stays a copy. Its capture waits for that of the main file.

| The main file is captured as | The copy |
|---|---|
| A move | Its row moves in the same action, which keeps all versions. Concurrent edits replace theirs. |
| A new node | It becomes another node at that path. The evidence is its unchanged change time, or the main file's inode. |

The seal raises the rank of a SAVE above the others at its path, which would have exchanged the contents of the two files. The copy's SAVE keeps a lower rank.

**Tests.** `ExchangedDirectoryScenarioTest`. The two seeds pass on 7a8d8b82 even without the fix, so their causes are scenarios. Those fail without it.
