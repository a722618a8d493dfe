# In the mount, an overwrite after a touch, an append or a rename replaces an unread version

**Found by.** An independent tester (a model), with `mount_touch_hides_unread_version.py`. 0b4be7ca has it too.

**Symptom.** `touch a; echo new > a` replaces a colleague's never-fetched file with no conflict. That version is then only in the history. So do `echo line >> a; echo new > a` and `mv a b; echo new > b`.

**Cause.** `UnreadFiles.containsFile` requires the size and time of the download, which the mount's own `utimens` and append change. After a rename, `UnseenVersions.markPath` does nothing until the new name has a row.

A third case was found by reading: in `touch a; echo new > a; mv a b`, the mark ended with the row of `a`, before the save was captured.

**Fix.** A file stays unread through each change of the mount that replaces none of its bytes: a `touch`, an append and an extending truncation.
A mark waits until the row at its path has the file's inode, which covers every kind of rename. If that takes a minute, the overwrite fails and changes nothing.
The mark follows its row's move if the file has changed since.

**Rejected.** Storing the mark without a row: a rename that changes the extension is a new node and a delete, so the overwrite would leave no version to conflict with.
A mark that always follows: a read does not end it, so a later save would conflict needlessly.

**Cost.** From the code: an overwrite or delete of an unread file waits for the capture of its rename, about 1 s. Each append to an unread file takes two `stat`s.
A log that is only appended to in the mount, and then truncated, conflicts with its last version.

**Tests.** The script; `EvictedSaveScenarioTest#markAppliesAfter*`, `#markFollows*`; `mount_model.py`.
