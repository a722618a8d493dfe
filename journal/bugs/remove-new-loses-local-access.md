# A restore with `--remove-new` lifts the local restrictions of renamed files

**Found by.** An independent tester (a model), with `remove_new_loses_local_access.py`. 045537e3 has it too.

**Symptom.** A file has mode 0640 on one device. A colleague renames it or its directory, and a restore gives it its former name. It then has 0644 there.
In the same way, a device downloads an excluded directory, because its exclusion stays at the later name.

**Cause.** The restore creates a new node at the former path and deletes the renamed one. `FormerAccess` keeps a file's rights only under the path that it was deleted at.
[The lost pin](remove-new-loses-pin-of-renamed-directory.md) has the same origin.

**Fix.** Whatever the restore writes for a moved entry names that entry as its source, as after a change of the extension. Each device then copies the local restrictions.

| The former path has | The restore publishes |
|---|---|
| Nothing | A new node with that source |
| Another file, as after an exchange | A save with that source |
| Another directory | A further node of that directory, with that source |

A directory's node is published before the directory is installed or gets content (`Commands.deriveDirectory`), so the restoring device inherits like the others.
For a milestone, the history of its time supplies the moved node. If that has expired, it is the one that was created at the path.

**First repair.** It covered only a file at a vacant path, and not on the restoring device.

**Rejected.** Renaming the nodes back, as the undo does. The dry run and all guards of a restore read present paths. An open file or an occupied name would still need this fix.

**Cost.** Exchanged entries both get the restrictions of both, and are owner-only locally if those differ. A directory can have several nodes. Derived from the code.

**Test.** `RestoredSourceScenarioTest#restrictionFollows`; `remove_new_loses_local_access.py` and `remove_new_loses_directory_access.py` on real permissions.
