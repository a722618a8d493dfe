# A directory that replaced another left a colleague's edits behind

**Found by.** An independent tester (a model): `stopped_directory_takes_used_name.py replace`.

**Symptom.** After `rm -r Current; mv Next Current`, a concurrent edit brought `Next` back, and `Current` kept the overwritten version.

**Cause.** The replacement is captured entry by entry. A file whose name both directories had was a rename over a file, and so a new node.

**Fix.** Such a file is a move if its change time shows that only an ancestor was renamed. The same action deletes the replaced file.

A receiver that still has the replaced file copies the moved one, and gave it the replaced file's local rights. It now also takes those of its old path.

**Rejected.** Moving the directory's node needs the deletes below `Current` first. Their rows would need a temporary path until the scans have found the files that had left,
and a detour would publish that name.

**Failed attempt.** Once its entries had left, the delete of `Next` was published as its move to `Current`, where two nodes are one directory. The new file then followed.
But `restore --at` took `Next` for a renamed directory, and skipped the replaced files again (`RestoreIdentityScenarioTest#restoresBothFiles*`). That needs no race, so it is the worse bug.

**Cost.** A restore must [recognize such a move](restore-skips-replaced-directory.md).

**Open.** A colleague's new file stays in `Next`. So does an edit if either file is in conflict, or the disk has no change times.

**Test.** `ReplacedDirectoryScenarioTest#editFollowsADirectoryThatReplaces*`; `#newFileFollows*` is expected to fail.
