# The server's share store

## Problem

A server confirms a write only after an fsync, receives 4 KiB saves in the middle of imports, and
holds millions of packs. It may hold any subset of a pack's ranges. Restart time and memory must not
grow with the stored data.

## Options

| Option | Verdict |
|---|---|
| One file per share | Not built. Each save needs a file fsync and a directory fsync, and partial packs need sparse files and a separate record of the holes. |
| Shares as index values | Not built. Bulk bytes would pass through the index's log and its B-tree, and a damaged index would lose data. |
| One append-only log | Measured below by sending small writes to the bulk lane. A save waits for the import's batch. |
| One log per lane, with a derived index | Chosen. |

## Measurements

A throwaway driver called `ShareStore` on the real event loop, file system and SQLite index. The machine
had 32 cores and a load average near 30 from other work. Three runs; all three are shown.

| 4 KiB write, one at a time | p50, ms | p99, ms |
|---|---|---|
| Plain append and `FileChannel.force` | 0.55, 0.61, 0.56 | 1.07, 0.99, 0.89 |
| Store, idle | 0.96, 0.96, 0.81 | 1.51, 1.46, 1.30 |
| During a 512 MiB bulk stream, own lane | 1.01, 1.05, 0.88 | 7.3, 9.7, 8.8 |
| During the same stream, shared lane | 19.1, 19.5, 22.8 | 20.8, 23.0, 28.4 |

The shared-lane rows have only 32 samples per run. Separate lanes cut the median about 20 times. The tail
is still 5 to 7 times the idle one; whether the disk or the event loop causes that was not measured.

| Work | Result |
|---|---|
| 4 KiB writes, 1 in flight | 1,284, 1,235, 1,251 per second |
| 4 KiB writes, 64 in flight (group commit) | 20,917, 19,951, 15,945 per second |
| 1 MiB writes, 16 in flight | 695 to 839 MiB/s in six runs |
| Reopening with 10,000 extents | 32, 6, 5 ms; 18 MiB of heap |
| Reopening with 1,000,000 extents | 278, 6, 5 ms; 10 MiB of heap; 101 MB of index |
| Rebuilding the index of those 1,000,000 extents of 200 bytes | 24.4 s, one run |

The first reopening follows the writes directly. A plain loop of 8 MiB writes and fsyncs, meant as the
bulk roofline, reached only 200 to 231 MiB/s. That is slower than the store, so it is no roofline, and
the distance to the disk's limit is unknown.

## Decisions

- **A new volume per run and per failure.** No record ever follows a torn tail, so recovery truncates
  nothing, and a file whose fsync failed is never synced again for a later batch.
- **Torn tails and corruption are one case.** Telling them apart needs a durable end marker, which is a
  second fsync. Instead each record is valid by itself, and `PutCommit` checks the references again.
  The checksum covers a random volume ID and the position, so data that looks like a record is not one.
- **Only shares use two lanes.** All other records have one order. Nothing that removes a share is
  logged, so the lanes replay independently.
- **A replay syncs before it indexes.** After a process crash the tail is readable and not durable.
  Indexed without a sync, it would make a retried write succeed without any fsync.
- **Damage is flagged, not deleted.** A read error can be transient, and the share can be one of the
  last three. The extent is split so that only the bad 16 KiB block counts as missing.

## Mistakes

- A range read returned a view of its whole block buffer. A request for 65,536 tiny ranges could have
  held 1 GiB. Small ranges are now copied.
- The first version relied on the free-space reserve to protect the index. Another program can fill the
  disk anyway, and the next cursor update would have stopped the server. A failed index write now
  leaves the server readable.

Both were found by reading the code, not by a test.

## Can the tests fail?

Each of these was removed in turn, with 62 tests in the module:

| Removed | Failing tests |
|---|---|
| The batch's fsync | 5 |
| The directory sync of a new volume | 4 |
| The sync before a replay | 1 |

## Room for checkpoints and collection

A checkpoint fits as one more record type with a header of references. The index alone says which bytes
of a volume are in use, and readers open volumes per request, so compaction can append a live extent
again and delete the old volume. Two things will need care: a freed range reappears in an index rebuild
until its volume is compacted, and `Prepare` checks references before its record is durable, so a
collector must respect queued records.
