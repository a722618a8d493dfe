# Files that had been unreadable were uploaded one by one

After `chmod -R` made 30,000 unreadable files readable, an unrelated save was missing after 200 s.

**Cause.** So that one file's failing `fsync` could not fail its batch, every file that had had any disk error got a batch of its own: two syncs,
a pack and 10 requests. All of them ran inside one transfer slot, so nothing limited their number. The late answers then met quadratic work:
`TransferScheduler` enqueued every stalled job again for each of them.

**Fix.** Only the sync is isolated: `SyncIsolation` syncs such files first, which names the failing ones, and uploads the rest together. The scheduler
keeps stalled jobs per route, and releases them once, when that route's last late answer arrives. `FairQueue` had a second quadratic cost, found by reading: it
searched the queue for the oldest overtaken entry at each poll. It now keeps the oldest entry of each order.

The 30,000 files now arrive in 13 s, and the other save in 12 s, in one run on 4 busy cores.

Counting only failed syncs, and no failed reads, would have been one line. The stall would then have returned after any I/O error of a large batch.

**Tests.** `RetryCostScenarioTest.filesThatHaveFailedShareTheirUploads` and `fileWhoseSyncKeepsFailing*` (without the isolation, 10 failing files held back 888 of 990), two in `TransferSchedulerTest`, and `unblocked_import_stalls_device.py`.
