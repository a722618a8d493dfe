# `--remove-new` lost files that had moved

**Found by** an independent tester (a model): `remove_new_overwrites_moved_file_after_skip.py`, `large_restore_overwrites_moved_file.py`,
`milestone_remove_new_deletes_moved_file.py`, `remove_new_deletes_directory_renamed_meanwhile.py`, `remove_new_leaves_later_conflict.py` and `remove_new_reports_unrestored_directory.py`.

**Symptom.** A file that existed at the restored time ended under no name. A later conflict, or a file in place of a directory, stayed with exit code 0.

**Cause.** A moved file was protected only after the write of its former path had failed, which could be after its own path was overwritten. The restore took its own
write for a user's rename. A milestone names no nodes, so nothing was protected. The removal went by path, whatever had come there meanwhile.

**Fix.**
- `MovedFileGuard` relates present files to former paths, by node or content. A write that may replace such a file waits for all pages, and `WriteOrder` then puts it after that path.
- One member of a cycle has to go first. It gets a [temporary copy](interrupted-restore-loses-moved-file.md), which stays if its former path fails.
- For a milestone, the history of its time supplies the nodes. If that has expired, a moved file stays unless its content or its first path was restored.
- `TreeSnapshot` has the nodes at the start. Any other node is neither replaced nor removed, and a path that has vanished since is not written.
- A later version that stays in conflict is reported, and so is a file where a directory was.
- A file that is older than a milestone that lacks it, as an ignored one, stays (`milestone_remove_new_deletes_ignored_file.py`).

**Failed attempt.** Leaving a path with a later conflict entirely as it is. `BackdatedChangeScenarioTest` needs the former version under the name.

**Remainder.** Beyond 150,000 waiting writes, a file that never moved waits only
for former paths of the pages read so far.

**Cost.** Each restore scans the index below its root once, and keeps 16 bytes per path. `--milestone --remove-new` also reads the history. Not measured.

**Tests.** `RestorePlanScenarioTest`: `#movedFileSurvives*`, `#fileFromOutsideTheRootStays`, `#*IsReported`.
`#ownWriteIsNoRename*` and `#directoryThatIsRenamedMeanwhile*` passed before the fix too, so CI runs the scripts of those two cases.
