# Refused saves fill the queue's slots, and no delete syncs on a full grid

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The grid is full, and an import of 19,000 files stays queued. Its user renames that directory three times, and deletes another one
to make room. The delete is never published, so the space never returns. 045537e3 publishes it.

**Cause.** The refused saves and the operations that depend on them take all 65,536 slots of the `UnitBacklog`, which admits in capture order.
`hasFreeSlot` allows for blocked units only: neither for those that full servers have deferred, nor for their dependents.

**Fix.** Open.

**Tests.** `full_grid_backlog_blocks_deletes.py`.
