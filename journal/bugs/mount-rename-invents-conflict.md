# In the mount, the rename of a never-fetched file makes later changes at its name conflicts

**Found by.** An independent tester (a model), with `mount_rename_invents_conflict.py`. 0b4be7ca passes, so it is a regression of c7125f95.

**Symptom.** Nobody else changes the files. `mv b c; mv a b`, an exchange, and `mv a old/; mv b a` give conflicts, and the renamed version returns at its former name on every device.
An edit that reads the backup, as Python's `fileinput` does, conflicts with the version that it has read. After `mv a c; mv c a`, so does a later ordinary edit.

**Cause.** `OverlayTree.renamePath` marks its source as unseen. Only the row's removal or a save takes that mark: neither a read of the renamed file nor its return does.
`UnseenVersions.observeCapture` also applies it if the version survives under its new name, and if the new file is another synced one.

**Fix.** Only a rename to a backup name marks the old name, and a read or a further rename withdraws that (a59d0267). Its cost is not measured. See [the rule](mount-backup-save-replaces-unread-version.md).
