# The first save of a new document replaces a file that a colleague has renamed to its name

**Found by.** An independent tester (a model), with `renamed_file_under_lock_hides_conflict.py`. 77487081 has it too.

**Symptom.** An editor has the lock file of a document that it has not saved yet. A colleague renames or moves a file to that name, and no process reads it.
The editor's save replaces it everywhere, with no conflict. The history keeps it. It breaks BR3. A rename that changes the extension is not affected.

**Cause.** From reading the code: [the fix for new files](new-file-under-lock-hides-conflict.md) is in `LoadedDocuments.beginSwap`. `beginMove` pins nothing at a target that has a lock file.

**Fix.** `beginMove` pins it too. That needs read events, so macOS and Windows are open: there only a swap creates the hard link that keeps the access time.

**Cost.** From the code: one listing of the directory for each move to a name that a known lock file matches.

**Tests.** The script; `DeletedUnreadVersionScenarioTest#firstSave*RenamedThere`, of which one is the expected failure.
