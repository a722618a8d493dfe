# A subdirectory takes its deleted parent's name, and the daemon exits at every start

Found by an independent tester (a model).

**Symptom.** Offline: `mv Survey/Survey ~/x; rm -r Survey`, and some seconds later `mv ~/x Survey`. The daemon exited with a
`NullPointerException` in `RowMover`, and again after each start.

**Cause.** The inode made `Survey/Survey` the source of a rename to `Survey`. `acceptRename` vacated the deleted target with everything below it, the source's row included.
`startRename` excluded a target within its source, but not the reverse.

**Fix.** Nested paths are never paired. The change is a delete and a new directory, as it already was for a device that was online.

**Tests.** `FlattenedDirectoryScenarioTest`; `subdirectory_replaces_parent_stops_daemon.py`. The scenario first moved the directory to `extracted.tmp`, and passed
without the fix; it needs a name that hides the directory.

**Cost.** A colleague's concurrent edit in the subdirectory stays at its old path.
