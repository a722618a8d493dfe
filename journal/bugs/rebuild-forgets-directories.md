# A directory that was renamed after a restore kept both names

**Cause.** A rebuild finds such a rename by pairing a missing directory with an unknown one. Which directories it had downloaded itself, and which it had paired, was only in memory, so after a restart the old name
no longer counted as missing. It also refused a directory with queued changes. That rule dated from whole paths; with parent links, queued operations follow the node.

**Fix.** Both sets are tables of the index, and the refusal is deleted.

**A new directory at the old name.** It hid the rename too. A directory with none of its recorded files, at any depth, now counts as missing, for which the table also lists downloaded files. Its row is then
published as a new directory. The first attempt matched that row with the old record again, which moved the user's new files along.

**Test.** `UnrecordedRenameScenarioTest`. Its power loss at every third step now requires the exact tree.

The restart case and all six of `newDirectory*` fail with their fixes disabled. `queuedChanges*` still passes with the refusal put back, so it does not prove that part.
