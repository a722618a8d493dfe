# The files of a replaced directory returned to its former name

**Found by.** An independent tester (a model), on real processes, with one writer and no fault.

**Symptom.** `Draft` was renamed to `Final`. Later, `mv Final/* New; rmdir Final; mv New Final` brought `Draft` back on every device, and moved the files there, also out of an owner-only parent.
After the save of a bundle, `Draft` returned at least until the deletes of its files arrived.

**Cause.** The replacement deletes the old directory's node before its files. A file that is in both directories is never deleted. These files imply the old node, and their SAVEs have its name from before the rename.
The rename's guarded KEEPs have the new name, and the delete of a vanished directory leaves them for that reason. The delete of a replaced one collected them, because its row was not marked as removed.

**Fix.** `RowTree.listDisabledKeeps` treats a replaced directory like a vanished one.

**Open.** A file that a colleague created concurrently with the rename has no KEEP. If only such files remain, they still return to the former name. These were examined in the code, and not built:

| Option | Why not |
|---|---|
| Move the remaining files into the new node | A file whose replacement is not scanned yet would move too, and its successor would then replace the version that a concurrent rename must keep. |
| Save the old node again | It would stay beside its successor, and a restore tells a replacement by that delete. |
| State the name in a KEEP or a `chmod` of each such file | The KEEP undoes a concurrent delete. Neither matches an action of the user (I10). |

**Cost.** The KEEPs of the remaining files are now enabled, so they [undo a delete that was concurrent with the rename](replaced-directory-undoes-concurrent-delete.md).

**Test.** `RenamedThenReplacedScenarioTest`, whose `fileThatWasCreatedDuringTheRename*` is expected to fail; `replaced_directory_returns_to_former_name.py`.
