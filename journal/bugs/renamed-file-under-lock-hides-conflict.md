# The first save of a new document replaces a file that a colleague has renamed to its name

**Found by.** An independent tester (a model), with `renamed_file_under_lock_hides_conflict.py`. 77487081 has it too.

**Symptom.** An editor has the lock file of a document that it has not saved yet. A colleague renames or moves a file to that name, and no process reads it.
The editor's save replaces it everywhere, with no conflict. The history keeps it. It breaks BR3. A rename that changes the extension is not affected.

**Cause.** From reading the code: [the fix for new files](new-file-under-lock-hides-conflict.md) is in `LoadedDocuments.beginSwap`. `beginMove` pins nothing at a target that has a lock file.

**Fix.** `beginMove` pins it too. That needs read events. On macOS and Windows the rename is not applied to such a name: the file is staged and swapped in like a new one,
which gives it an unread access time and the hard link that keeps it. A link to the renamed file was rejected, since a read under its former name would have counted as a load.

**Cost.** From the code: one listing of the directory for each move to a name that a known lock file matches. On macOS and Windows, such a file is copied.

**Tests.** The script; `DeletedUnreadVersionScenarioTest#firstSave*RenamedThere`, `#renameToALockedName*`. Only the simulator has run the code for macOS and Windows.
