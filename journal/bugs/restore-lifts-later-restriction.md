# A restore lifts a restriction that was set after the restored time

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A milestone restore gave an entry that was made owner-only, and then deleted or renamed, default permissions on every device. So did
`--at --remove-new` after a change of the extension, which also removed the owner-only file.

**Cause.** `RestoreGuard.applyRestriction` ignores the nodes for a milestone, and `restrictedPaths` has only live nodes, and only with
`--remove-new`. A file with a new extension is a new node, and the restore does not relate restrictions by content as the undo does.

**Fix.** Fixed: [restore-lifts-restrictions](restore-lifts-restrictions.md) has the change, its cost and its test.

**Tests.** `regressions/files/restore_lifts_later_restriction.py`.
