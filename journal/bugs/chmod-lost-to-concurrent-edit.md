# A concurrent edit undid `chmod 600`

An independent tester (a model) made a file owner-only while an offline colleague edited it. Since a change of permissions loses to an edit, the edit was
installed as 0644: it looked like a deliberate widening of the shown version.

New content that replaces an owner-only result of a chmod now keeps that restriction on the devices that had it. The grid's version, and so the editor's file, lack it.
Another tester found two errors in that rule. It also held against the next save of the chmod's own author, which has seen the chmod and now lifts it.
It did not cover a concurrent change of the extension, and now does.
That rule also kept the restriction against a deliberate widening, which [a later fix](lifted-restriction-ignored.md) tells apart.

Tests: `PermissionChangeScenarioTest.concurrentEditDoesNotLiftAnOwnerOnlyRestriction` and `saveLiftsTheRestrictionOfItsOwnAuthor`,
`QueuedRenameScenarioTest.concurrentChangeOfTheExtensionDoesNotLiftAnOwnerOnlyRestriction`, and the script `chmod_lost_to_concurrent_edit`.
