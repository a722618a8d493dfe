# The replacement of a renamed directory undoes a concurrent delete

**Found by.** An independent tester (a model), on real processes. 2a968a9b is the cause; 5f4f715c keeps the delete.

**Symptom.** A paused colleague deletes `Draft/a`. A user renames `Draft` to `Final`, and later runs `mv Final/* New; rmdir Final; mv New Final`. When the colleague resumes, `Final/a` is on every device.
If the colleague has renamed another file over it, it returns as a false conflict. No version is lost.

**Cause.** [The fix that keeps the directory's name](replaced-directory-returns-to-former-name.md) leaves the rename's guarded KEEPs, and the delete of the replaced directory enables them.
No delete follows for a file that is in both directories, and the colleague's delete has not seen its KEEP.

**Fix.** Open, and not attempted. That fix stays: without it, the same history moves all remaining files back to `Draft`, which needs no second writer and can expose them.
The other ways to state the name are listed there.

**Cost.** None, since the code is unchanged.

**Test.** Expected to fail: `RenamedThenReplacedScenarioTest#deleteThatPrecedesTheRename*` and `replaced_directory_undoes_concurrent_delete.py`.
