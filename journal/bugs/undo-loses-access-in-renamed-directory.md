# An undo lifts a file's local restrictions after a new extension or a delete in a renamed directory

**Found by.** An independent tester (a model), with `undo_loses_access_in_renamed_directory.py`. 5f4f715c has it too.

**Symptom.** `Staff/pay.txt` has mode 0640 on one device. A colleague renames `Staff`, and then deletes the file or gives it another extension. After the undo, it has 0644 there.
`restore --remove-new` does the same after the delete.

**Cause.** By reading: `FormerAccess` keeps the rights under the ended node and its last path. The restored file is a new node at another path, and `RowCapture` names only a shown node as its source.

**Fix.** Open, not attempted. [The fix of `--remove-new`](remove-new-loses-access-after-new-extension.md) names a shown successor, which a deleted file lacks and an undo removes.
Naming the ended node itself would lead to its template, but changes the record of every restored file.

**Cost.** None, since the code is unchanged.

**Test.** The script, an expected failure.

**A related regression.** The same tester found it with `remove_new_loses_access_after_nested_replacement.py`, an expected failure. `A/S/z.txt` has mode 0640 on one device.
A colleague runs `rm -r C; mv A C`, and later `rm -r C/S; mv B C/S`. `restore --remove-new` then gives 0644, where 5f4f715c keeps 0640. The commit was not bisected, and the cause is not traced.
The fix of `--remove-new` is one of three candidates. It stays, because the leak that it ends needs only two renames.
