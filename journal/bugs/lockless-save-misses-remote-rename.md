# The save of a loaded lockless document misses a colleague's rename

**Found by.** An independent tester (a model), with `lockless_save_misses_remote_rename.py`. 045537e3 has it too.

**Symptom.** A colleague renames or moves a `.psd`, `.blend` or `.skp` file that an editor has loaded, and edits it. The editor's next save becomes a new file at the old path.
The two concurrent edits have two paths and no conflict. Without the colleague's edit, the replaced version stays at the new path. It breaks BR3 and WC21.
A document with a lock file or a descriptor follows the rename, and so does this one if its device is offline until the save.

**Cause.** The move is installed, since nothing holds the file. `LoadedDocuments` keeps the pin at the old path, but `handleEvent` removes it when a file is written
to the vacant path, and `observeCapture` uses a pin only if that path has a row.

**Fix.** Open; not attempted. Both versions stay in the working copies. To follow the rename, the save would have to leave the path to which its editor saves again,
and a preview's read would make any later new file of that name an edit of the renamed one.

**Cost.** None, since the code is unchanged.

**Test.** `lockless_save_misses_remote_rename.py`, an expected failure.
