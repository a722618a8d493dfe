# Refused saves fill the queue's slots, and no delete syncs on a full grid

**Found by.** An independent tester (a model), on real processes.

**Symptom.** The grid is full, and an import of 19,000 files stays queued. Its user renames that directory three times, and deletes another one
to make room. The delete is never published, so the space never returns. 045537e3 publishes it.

**Cause.** The refused saves and the operations that depend on them take all 65,536 slots of the `UnitBacklog`, which admits in capture order.
`hasFreeSlot` allows for blocked units only: neither for those that full servers have deferred, nor for their dependents.

**Fix.** The backlog, a fix for [the heap](offline-renames-exhaust-heap.md), had caused this. While a folder that can write has refused or blocked units, and less than a segment's worth
of others in progress, units are admitted beyond the limit. Those that must wait keep their rows in the index.

**Cost.** In that state, each operation also has its edges in memory.

**Tests.** `FullGridScenarioTest#deletePassesMoreRefusedSavesThanTheQueueSchedules`, `full_grid_backlog_blocks_deletes.py`.
