# One stalled fsync blocked the save of a large file

Found by an independent tester (a model).

**How it showed.** An edit of a 2 MiB file was not acknowledged after 150 s, with 11 of 12 servers healthy.

**Cause.** A server that replicates ranges is overdue only if it fails a ping, and the event loop answers pings.

**Fix.** The answer to a ping says whether a disk operation has waited 8 s (`DiskMonitor`), and the device treats that like no answer.
An absolute timeout on the device was rejected: it would hedge every transfer on a slow link. Failing the queued writes was rejected too: a
slow disk among only 10 would then never complete a save.

**Cost.** The save takes about 8 s longer, once. A first limit of 5 s, which also waived the site limit, kept shares away from slow sites in
`SiteScenarioTest`.

**Test.** `ServerFaultScenarioTest.editOfALargeFileAvoidsAStalledHolder`.
