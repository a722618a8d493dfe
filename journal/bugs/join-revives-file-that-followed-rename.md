# A join revives a deleted file if its directory is renamed meanwhile

**Found by.** An independent tester (a model), with `join_revives_file_that_followed_rename.py`. 045537e3 has it too.

**Symptom.** A device joins with an old copy, and a colleague renames a directory while it hashes. A deleted file in that directory returns on every device,
if no record has it under the copy's path. That is so for a file that was created concurrently with an earlier rename. It breaks WC35, BR13 and CO18.
With the second rename before the join, one run failed too, and one without the large file passed.

A burst of renames by a single writer showed it too, with a reader that repeatedly joined or lost its index and journal. The reader had installed a rename before the
deletes that preceded it, and published 40 deleted files again. Twice it published a directory that it had installed below an outdated name of its parent.

**Cause.** `HistorySearch.visitRecord` adds a directory's former path to `movedPathsById` only if that path `mayBeUnmatched`. A directory matches as soon as
the merged state has it there, also in passing during the replay, which is long before the search. Its files are then not compared with the versions below that name.

**Fix.** A former path also counts if it is a local directory that the grid no longer has. One whose name another directory has taken does not, so that a copy made there is not taken for an outdated file.
The burst was not run again.

**Cost.** Derived from the code: the history is read twice in such a rebuild.

**Tests.** `RenameDuringJoinScenarioTest`; `join_revives_file_that_followed_rename.py`.
