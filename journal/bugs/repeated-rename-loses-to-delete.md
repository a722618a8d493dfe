# Two renames and a parent's rename lost to an offline delete

**Found by.** An independent tester (a model), on real processes.

**Symptom.** A file or tree was renamed twice, and then its parent. A delete that had seen none of this removed it on all devices.
An offline rename of the file's first directory also took it back there.

**Cause.** The deleter took a location for unapplied only from the one whose source was its own path, or else from the winner. The second
rename had replaced that location, so only the parent's move counted, which does not protect a single entry.

**Fix.** A move of depth *d* keeps the last *d* components of a path. A location is therefore also unapplied if the components that only it could have
changed differ between the local and the merged path. For moves that keep the name, a delete compares the identity of the two ancestors, and it
counts every location that was merged after the removal.

**Rejected.** Comparing with the location's own path: the loser of two concurrent renames would protect its file permanently.

**Cost.** One index lookup per location, for the delete of a file that has moved.

**Test.** `RenameProtectionScenarioTest`, `regressions/load/repeated_rename_loses_to_delete.py`.
