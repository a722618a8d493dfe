# An undo drops a version that arrives during its download

**Found by:** an independent tester (a model).

**Symptom:** On a laptop with files on demand, an undo downloaded a conflict between the undone device and a colleague. A second
colleague's save arrived meanwhile. The undo resolved the conflict for the first colleague, removed the second one's version on
every device, and exited with 0 without naming it.

**Cause:** From reading: `Restorations.keepVersion` fetches an absent path and then calls itself, so
`DeviceUndo.keepOtherVersions` does not repeat its checks. The other changes of an absent path go through `fetchAndRetry`.

**Fix.** Fixed: [undo-resolves-a-conflict-that-has-changed](undo-resolves-a-conflict-that-has-changed.md) has the change, its cost and its test.

**Tests:** `regressions/files/undo_on_demand_drops_save_during_download.py`.
