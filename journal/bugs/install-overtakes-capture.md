# An install changed the rows that an uncaptured action needed

**Found by.** Independent testers (models), on real processes. U45 and U70 were simulator finds of the same cause.

**Symptom.** Changes that were made while the daemon was stopped ended differently than on a paused device:

| Script | Outcome |
|---|---|
| `stopped_delete_loses_kept_version.py` | The conflict version that the user had kept was in no working copy. |
| `stopped_move_loses_conflict_copy.py` | A moved conflict lost its copy to a concurrent delete. |
| `stopped_move_misses_directory_rename.py`, `renamed_file_leaves_renamed_directory.py` | An entry missed the rename of its directory. |
| `large_rename_revives_deleted_file.py` | Deleted files returned. |

**Cause.** "Nothing is installed over a change" held per path, but a capture reads the rows of whole nodes: the copies of a conflict, both
names of a merged move, and the parent directory. Three separate waits covered parts of that. Each ended after 3 s, and none knew
of a change that the first scan had yet to find.

**Fix.** Every step that changes a row (fetch, swap, move, detach) passes `UncapturedChanges` first. It has no timeout:

1. Nothing is installed until the first scan has listed the folder and captured its renames.
2. No install proceeds while another row of its nodes, or of their conflicts, is suspended, has vanished or is left to a later scan by a full queue.
3. A directory gains or loses a node only after a `DetectionBarrier`. The new files that precede it remember the former nodes as their parent, until a restart.

After 30 s the path is reported, and `flette wait` still covers it. It is exempt only if the local change is itself blocked.

**Failed attempt.** The first fix let the directory wait for its new files. One unreadable file then kept the renamed node at the reused name for good, so
later files left that directory. A reviewer (a model) found it: `blocked_file_misdirects_directory.py`.

**Considered.** The prototype checked suspensions and pending listings, and installed anyway after 30 s. Exempting plain content updates from
rule 1 would shorten the first installs, but after `mv D F; cp -a F D` such an update passes the swap's check in the wrong directory.
A new conflict or incoming copy still appears 3 s after its main file has vanished, since that delete omits later copies.

**Cost.** After a start, the first install waits for the first scan, for 1 s if that finds a rename, and for the capture of a renamed directory.
A rebuild is not affected. A colleague's change of a conflict waits for a local delete in it, normally at most 30 s. Not measured. No format change.

**Tests.** `StoppedDeviceScenarioTest`, `StoppedDevicePropertyScenarioTest`, and in `RenameIdentityScenarioTest` the former expected failures
`settlingRenameSurvivesTheInstallOfAllItsFilesAndACrash` and `uncapturedFileFollowsTheRenameOfAReusedName`.
