# Changes during an offline rebuild were undone, or lost their renames

**Found by.** An independent tester (a model), on real processes.

**Symptom.** After a working copy had moved to another disk, its device stayed offline. A directory that its user created under a formerly deleted name was
removed at the reconnection. A directory's rename back to its former name was undone. An edit in a renamed directory conflicted with its own predecessor. A
colleague's edit did not follow the rename of its file, and no conflict was flagged.

**Cause.** Until the history is searched, every entry is unmatched, and a rename that the watcher has seen is not captured as one. `FileMatcher.matchFile` then
matches a new directory with a dead version at its path; only files have `postdatesRebuild`. `UnrecordedRenames` infers only the renames of directories, from
their content, so it misses one whose files were edited or have matched at the former name.

**Fix.** Fixed: [offline-changes-after-move-to-another-disk](offline-changes-after-move-to-another-disk.md) has the change, its cost and its test.

**Tests.** `offline_rebuild_undoes_repeated_names.py`, also with `concurrent_edit`.
