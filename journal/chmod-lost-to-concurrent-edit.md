# A concurrent edit undid `chmod 600`

An independent tester (a model) made a file owner-only while an offline colleague edited it. Since a change of permissions loses to an edit, the edit was
installed as 0644: it looked like a deliberate widening of the shown version.

New content that replaces an owner-only result of a chmod now keeps that restriction on the devices that had it. The grid's version, and so the editor's file, lack it.
Another tester found two errors in that rule. It also held against the next save of the chmod's own author, which has seen the chmod and now lifts it.
It did not cover a concurrent change of the extension, and now does.
Cost: a device that receives a colleague's deliberate widening together with an edit keeps the restriction, because a version does not name its base.
Since the second fix that also holds for a widening together with a new extension (`chmod_after_new_extension_is_ignored.py`, an expected failure).
Both histories give the receiver the same records, and the fix was kept because the opposite error exposes a file.

Tests: `PermissionChangeScenarioTest.concurrentEditDoesNotLiftAnOwnerOnlyRestriction` and `saveLiftsTheRestrictionOfItsOwnAuthor`,
`QueuedRenameScenarioTest.concurrentChangeOfTheExtensionDoesNotLiftAnOwnerOnlyRestriction`, and the script `chmod_lost_to_concurrent_edit`.
