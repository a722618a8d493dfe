# `resolve --keep` kept other bytes than those of its file

**Found by** an independent tester (a model): `resolve_keeps_other_bytes_than_its_file.py`.

**Symptom.** A device has not downloaded a conflict, because of files on demand or an ignore rule. Its user writes a merged file at the path, which is ignored or still open, and runs
`resolve PATH --keep PATH`. The command reports success. It has kept a colleague's version that nobody chose, and removed the other from the folder. The history keeps that.

**Promise.** CP7.

**Cause.** `Commands.resolveUnsyncedConflict` takes `keepPath == path` for the projection's main version, although `conflicts` lists no version under that name. It checks only the index
for a local file, and that has no row for an ignored or uncaptured one.

**In 045537e3.** Yes.

**Fix.** Open.
