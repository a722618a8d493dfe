# A slow save in a copied working copy is undone

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A working copy is moved with `cp -a`. Before the daemon starts, the user saves a file's former content, and the program renames its temporary file 0.2 s after the
last write. The version or queued draft that this save replaced returns on every device, with no conflict. 77487081 has the same code.

**Cause.** `FileMatcher.postdatesCopy` requires a change time within 100 ms of the modification time, to exclude [an incremental mirror](save-after-copy-matches-old-version.md).
A later rename or `chmod` exceeds that.

**Fix.** Open.

**Failed attempts.**

| Attempt | Result |
|---|---|
| No timer: a file that was modified after the copy matches a former version only if it has that version's time. | The script passed. But a mirrored file that had been touched or saved unchanged has another time, and it replaced a colleague's offline edit. |
| The same, also with [the times of touches](mirror-of-touched-file-reverts-newer-version.md) | A link's version has no time, and a touch during a stop may have no record. Both still replaced such an edit. An independent tester (a model) showed both regressions, and the change was reverted. |
| The timer decides only between an edit and a conflict, for regular files | Neither history lost a version on real processes. But both got false conflicts, and a deleted file returned from the mirror. It was not kept. |

**Wrong guesses.** The first attempt assumed that a `touch` makes a version, and rewrote `formerVersionInAnIncrementalMirror*` accordingly. That test was right, and is restored:
a mirror can leave the same times as a slow save in place. The birth time would tell a renamed temporary file from a mirrored one, but the index keeps only a hash of it.

**Tests.** `slow_save_after_copy_is_undone.py`, an expected failure. `mirror_of_resaved_file_changes_tree.py` and `mirror_with_unrecorded_time_changes_tree.py` show the regressions.

**Cost.** None, since the code is unchanged.
