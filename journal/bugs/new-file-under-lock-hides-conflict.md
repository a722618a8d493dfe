# The first save of a new document replaces a colleague's file of that name

**Found by.** An independent tester (a model), with `new_file_under_lock_hides_conflict.py`. 045537e3 has it too.

**Symptom.** An editor has the lock file of a document that it has not saved yet. A colleague's new file of that name is installed, and no process reads it.
The editor's save replaces it everywhere, with no conflict. The history keeps it. It breaks BR3 and WC27. An editor that checks the name again, as Vim does, warns first.

**Cause.** `OpenDocuments.findCreationHold` holds only a name that a file has left, because a lock can match several names. `LoadedDocuments.pinUnlockedDocument`
needs a previous row, so the unread version gets no pin either.

**Fix.** A new file whose lock file exists, and belongs to no other file, is installed as an unread version with an empty base. A save without a read then conflicts, on every platform.

**Rejected.** A hold, with an incoming copy. In the mount an editor creates its lock file before it opens the document, so the hold would block that download.

**Cost.** From the code: one listing of the directory for each new file that a known lock file matches.

**Test.** `DeletedUnreadVersionScenarioTest#firstSaveUnderALockFile*`; the script.
