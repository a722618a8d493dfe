# A restore with `--remove-new` lifts the local restrictions of renamed files

**Found by.** An independent tester (a model), with `remove_new_loses_local_access.py`. 045537e3 has it too.

**Symptom.** A file has mode 0640 on one device. A colleague renames it or its directory, and a restore gives it its former name. It then has 0644 there.
In the same way, a device downloads an excluded directory, because its exclusion stays at the later name.

**Cause.** The restore creates a new node at the former path and deletes the renamed one. `FormerAccess` keeps a file's rights only under the path that it was deleted at.
[The lost pin](remove-new-loses-pin-of-renamed-directory.md) has the same origin.

**Fix, for a file.** Its new node names the renamed one as its source, as after a change of the extension. Each device then copies the local rights.
For a milestone, the history of its time supplies that node.

**Open.** That history may have expired. A directory is created without a source, so it loses its own rights, pin and exclusion. Exchanged files keep the rights of their paths.
The complete fix is to rename nodes back, as the undo does. That was not attempted.

**Cost.** Not measured.

**Test.** `remove_new_loses_local_access.py`, also with `milestone`. The open cases are from reading; of those, only the pin has a script.
