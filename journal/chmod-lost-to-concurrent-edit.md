# A concurrent edit undid `chmod 600`

An independent tester (a model) made a file owner-only while an offline colleague edited it. Since a change of permissions loses to an edit, the edit was
installed as 0644: it looked like a deliberate widening of the shown version.

New content that replaces an owner-only result of a chmod now keeps that restriction on the devices that had it. The grid's version, and so the editor's file, lack it.
Cost: a device that receives a deliberate widening together with an edit also keeps the restriction.

Tests: `PermissionChangeScenarioTest.concurrentEditDoesNotLiftAnOwnerOnlyRestriction`, and the script `chmod_lost_to_concurrent_edit`.
