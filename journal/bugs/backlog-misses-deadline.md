# A new or far-behind device misses the 60 s (partly open)

**Found by.** The promise checker, and an independent tester (a model).

**Symptom.** A rebuilding device showed a change after 80 s on saturated cores, and a new one needed 54 s for a folder whose
checkpoint had 125,000 entries. [Recent saves](saves-before-a-start.md) now precede the backlog. Imports and deletes remained (I4).

| Case | Cause | State | `BacklogDeadlineScenarioTest` |
|---|---|---|---|
| Deleted files stay during an import | Bulk removals shared one queue and budget with the downloads, although they need no link. | Fixed: they have their own queue. `RemovalSweep` finds them beyond the budget of 120,000 tasks, which no test reaches. | `deletesDoNotWait*`, which failed before |
| An import's names need over 60 s on the link | 9,000 random names are 66 s at 16 KiB/s. | No order can help, as a [review](../undecidable-cases.md#second-review) confirmed. All arrive after 160 s, with the link busy throughout, for 2.5 times the names' bytes. | `importWhoseNames*` |
| A shared downlink of 4 KiB/s | The stall timeout counted only decrypted bytes. A TLS record of 16 KiB took over 10 s beside the other connections, so each read was cancelled and repeated. | Fixed: it counts the bytes of the socket. Of 3,000 such files a new device had 7 after 360 s, and now all after 292 s (one run each). That is still 3.3 times the names' bytes. | `regressions/load/import_on_slow_downlink.py`. The simulator delivers 32 KiB at a time, so it still stalls at this rate. |
| A join or a restored backup keeps deleted files | The history is searched only after all files are hashed. | Fixed: if the hashing lasts 10 s beyond the first scan, an earlier search matches the files whose paths have no live version. With 9,000 files and 0.6 s per disk operation, the file went after 100 s; the search alone gave 74 s, because the removal queued behind the hashing, so it is interactive. Directories and conflict copies still wait. Cost, from the code: a second search of the history. | `deletesDoNotWaitForTheHashing*`, which failed before |
| A saturated disk | Not traced; seen in the promise checker's runs. | Open; not attempted | `regressions/load/saturated_disk_misses_deadline.py`, an expected failure. Beside 16 writers on a disk of 2 MiB/s, neither a save's acknowledgement nor a colleague's 4 bytes came within 60 s. Beside 4 they took 19 s, and without any 2 s (one run each). The simulated disk has no queue, and with a fixed delay of 7 s (`slowDisk*`) or even 15 s per operation, an edit arrives in time. |
| A busy device with a backlog (U31) | The event loop's processor time. | Open; not attempted | `regressions/load/busy_device_misses_deadline.py`, an expected failure. 20,000 conflicting saves were acknowledged after 98 s on one contended core. On four cores, which other work also loaded, they took 61 and 48 s. |
