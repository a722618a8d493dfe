# In the mount, an overwrite after a touch, an append or a rename replaces an unread version

**Found by.** An independent tester (a model), with `mount_touch_hides_unread_version.py`. 0b4be7ca has it too.

**Symptom.** `touch a; echo new > a` replaces a colleague's never-fetched file with no conflict. That version is then only in the history. So do `echo line >> a; echo new > a` and `mv a b; echo new > b`.

**Cause.** `UnreadFiles.containsFile` requires the size and time of the download, which the mount's own `utimens` and append change. After a rename, `UnseenVersions.markPath` does nothing until the new name has a row.

**Fix.** A `touch` keeps the file unread (3ecedb68). Its cost is not measured.

**Open.** The append and the rename. Not attempted.
