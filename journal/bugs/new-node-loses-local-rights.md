# A backup name and a renamed conflict copy lost their local rights

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A file had mode 0640 on one device. A colleague's save renamed it to `tender.bak`, or a colleague renamed its conflict copy. The new name had mode 0644.

**Cause.** Such a rename makes a new node. The installer passed on the restrictions of its source only if the target path had a file.

**Fix.** It passes them on to a new path too.

**Cost.** One more check of the source for each new file that has one; not measured.

**Tests.** `backup_rename_loses_access.py` and `renamed_conflict_copy_loses_access.py`, in CI. The simulated disk has no such modes.
