# A slow save in a copied working copy is undone

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A working copy is moved with `cp -a`. Before the daemon starts, the user saves a file's former content, and the program renames its temporary file 0.2 s after the
last write. The version or queued draft that this save replaced returns on every device, with no conflict. 77487081 has the same code.

**Cause.** `FileMatcher.postdatesCopy` requires a change time within 100 ms of the modification time, to exclude [an incremental mirror](save-after-copy-matches-old-version.md).
A later rename or `chmod` exceeds that.

**Fix.** The timer is gone. A mirror keeps a version's modification time, and a save does not. So a file that was modified after the copy began matches a former version only if it has
that version's time. Otherwise it is an edit of its recorded version if it is newer than that, and else a conflict.

**Wrong guesses.** The birth time would tell a renamed temporary file from a mirrored one, but not a save in place that a `chmod` follows, and the index keeps only a hash of it.

`formerVersionInAnIncrementalMirror*` gave its stale file a time that no version had, which is what a slow save leaves. It now has the version's time, as in `mirror_reverts_newer_version.py`, and expects the same tree.
That first dropped a real history: the time can be that of a `touch`, and [the fix lost a version there](mirror-of-touched-file-reverts-newer-version.md). The test now has that case too.

**Tests.** `CopiedRootScenarioTest.slowSavesAfterTheCopy*`; `slow_save_after_copy_is_undone.py`.

**Cost.** If the recorded version's author has a clock that is ahead of the save, the save is now a conflict.
