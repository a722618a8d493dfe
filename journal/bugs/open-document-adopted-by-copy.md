# The save of an open document replaced a copy that had taken its path

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A colleague ran `mv Draft Final; cp -a Final Draft` while `Draft/minutes.odt` was open. Its next save replaced the copy, and `Final` stayed old.

**Cause.** A file that already has the bytes and the time of a version only gets that version's row. That needs no swap, so it ignored the lock, and
the open document became the new node.

**Fix.** A file whose node has moved keeps its row while it is open, as it does against any other content.

**Cost.** One check for a lock in that case.

**Tests.** `DirectoryIdentityScenarioTest.openDocumentFollowsTheRename*` and `open_document_save_misses_rename.py`.
