# A save in the mount with a backup, or without truncation, replaces an unread version

**Found by.** An independent tester (a model), with `mount_backup_save_replaces_unread_version.py`. 045537e3 has it too.

**Symptom.** Vim's `:w! NAME`, Word's save sequence, `rsync --inplace` and `dd conv=notrunc` overwrite a file that the device has never fetched.
There is no conflict, and the colleague's version is only in the history. `cp -b` and `rsync -b` raise no conflict either, but keep their backup.

**Cause.** The mount downloads the file, which makes it the save's base, and does not mark it as unseen. `OverlayTree.renamePath` marks its source only if
`hasOtherVersion`, and not if it is in `UnreadFiles`. `truncateDescriptor` marks only at size 0, and a write never does.

**Fix.** Open.
