# A restore makes a shared file owner-only because of an unrelated copy

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A restore to a time or milestone gave a file of mode 0644 the mode 0600 on every device, because another file with the same bytes
was owner-only. That file already existed at the restored time. 045537e3 restores mode 0644.

**Cause.** `RestoreGuard.applyRestriction` takes any owner-only file with equal content for the renamed file (`TreeSnapshot.isRestrictedContent`).

**Fix.** Fixed: [restore-lifts-restrictions](restore-lifts-restrictions.md) has the change, its cost and its test.

**Tests.** `regressions/files/restore_restricts_file_with_private_copy.py`.
