# Damaged servers

## Problem

A server answered `Prepare` from its index alone, and a start compared only the newest volume of each lane with the disk. With an
older volume removed it showed as ready, and an edit that reused chunks was acknowledged with 9 shares. A damaged SQLite file or an
unreadable sector kept it from starting.

## Options

| Option | Result |
|---|---|
| Read every reused range at `Prepare` | Finds everything. A small edit of a 500 MB file would read 167 MB on each of 10 servers. Rejected on that arithmetic. |
| Compare sizes at the start, and rebuild the index | Reads 480 GB offline for one lost file of 64 MiB, and misses damage while running. Rejected. |
| Count a suspect volume's ranges as missing until it is read | After a restore that changes every timestamp, writers would conclude that their segments are lost. Rejected. |
| Record size and modification time, and make a confirmation wait until a changed volume is read | Chosen. |

An append costs two more `stat` calls beside its fsync. A `Prepare` checks the volumes of reused ranges in parallel with its write.
The time of these was not measured. Bit rot changes no stamp, and is still left to reads and the weekly scrub.

## What failed

- A comparison of all volumes every 30 s broke the test that an idle grid touches no disk. It now runs hourly, and on the events
  that need the answer: a start, a status, a failed read, `Prepare` and `CheckSegments`.
- `Prepare` first skipped the active volume, because the append checks it. A repeated `Prepare` appends nothing, and confirmed a
  damaged volume in 3 of 12 test cases. It now skips that volume only if it has grown.

## Index

The key-value store detects lost rows and stale pages; the server deletes the store and replays its volumes. A large index is verified
in the background, so an extent that names a deleted volume also counts as damage at once. A replay reads a failed range again by
sectors, and treats those that fail as zeros, which the checksums reject. A volume that cannot be opened still fails the start: the
usual cause is a wrong owner, and skipping it would discard intact data.
