# A stale save in a re-created directory replaces an unread version

**Found by.** An independent tester (a model), on real processes. 0b4be7ca has it too.

**Symptom.** A user loaded `Project/facade.psd`, a colleague's edit was installed unread, and the user's save created `Project` again with the document in it.
The colleague's edit left every working copy with no conflict. The history keeps it. Deleting and writing only the file gives a conflict.

**Cause.** Not traced. Probably the record of the unread version ends with the watch of the removed directory.

**Fix.** Open.

**Test.** `bundle_save_replaces_unread_version.py`.
