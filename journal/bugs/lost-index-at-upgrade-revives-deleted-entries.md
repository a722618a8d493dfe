# An upgrade from ccf68664 without `state/` still undoes part of the queue

**Found by:** an independent tester (a model).

**Symptom.** A paused laptop has queued changes, loses `state/`, and first starts with the new release. After `rm -r D`, an empty `D` returns on every device.
After `rm D/x; mv a D/x`, the deleted file returns and the rename is undone. `mv D F; mv F/x a` becomes a conflict. After `mv D F; mkdir D`, the new `D` vanishes.
After `rm -r D`, an edit of `E/y` and `mv E D`, `E/y` returns. An offline save that was deleted afterwards is not in the history; `status` names `.flette/orphans-*`.
16 of 60 random sequences of 1 to 3 steps went wrong. ccf68664 itself recovers all six cases without `state/`.

**Promise.** A lost index acts like a crash, and an upgrade keeps queued changes.

**Cause.** By reading, `LegacyChanges` captures all moves before all deletes, and gives up a move whose target is live, even if a queued delete or the move itself would free it.
It knows only the records of `shown-v1` that have a version, and no spooled save. The directory cases were not traced. 045537e3 [undid the whole queue](queue-lost-at-upgrade-with-rebuild.md).

**Fix.** Open.

**Tests.** `regressions/load/lost_index_at_upgrade_revives_deleted_entries.py`

**Cost.** None, since the code is unchanged.
