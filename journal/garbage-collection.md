# Garbage collection

## Problem

Logs and dead content grow for ever unless something drops them. Nothing may wait for an offline
laptop, elect a leader or take a lock, and a live version must stay on its 10 servers after its
segment is gone. [docs/retention.md](../docs/retention.md) has the resulting rules. The alternatives
below were rejected by argument; only the chosen design was built and measured.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whose confirmation allows truncation? | Every available server | The 10 holders of each segment: placements rotate, so any real folder involves all servers anyway, and one decision per checkpoint replaces one per segment. |
| Which checkpoints pin content? | Only the base | All of them: a version in a younger checkpoint is in the base or in the retained log, so 9 times the rows would protect nothing more. |
| Which checkpoints survive thinning? | The last of each slot of signed time | Slots of arrival time: servers would keep different ones, and none might ever be confirmed by all. |
| Two concurrent checkpoints | The higher ID becomes the base; the other stays until a base covers it | Dropping the loser at once: another server may have truncated under it. |
| How does a range become garbage? | Reference rows per pack, and a queue of changed packs | Mark and sweep costs the whole store each time. Reference counts drift for good after one error. |
| Prepare against collection | Check again after the record is indexed, if anything was freed meanwhile | Leases on packs in flight: more state, and each failure path has to release them. |
| Are releases logged? | No. A rebuilt index collects the garbage again. | Tombstone records would need their own collection. |
| What is live in a volume? | A reverse index by position | Scanning the volume misses a record whose header is corrupt but whose extent is still indexed. |

Volumes were 1 GiB. They are now a quarter of the reserve, 64 MiB, so a full server can copy one.

The orphan grace period cannot simply shrink with the retention: at 10 s, any upload longer than a few
seconds would lose its first packs and restart for ever. Uploads to the folder therefore extend it.

## Measurements

`RetentionScenarioTest` simulates 365 days at one day per second, with a retention of 30 days, 12
servers and one laptop offline. There are 40 permanent files of 300 kB, and each day one is created and
one deleted. The floor for live and retained data is 72.0 MB.

| Day | Volumes | Ratio | Server indexes | Device index | Checkpoint |
|---|---|---|---|---|---|
| 60 | 79.2 MB | 1.10 | 689 kB | 6,685 B | 2,702 B |
| 150 | 83.9 MB | 1.17 | 692 kB | 6,696 B | 2,725 B |
| 240 | 78.3 MB | 1.09 | 684 kB | 6,696 B | 2,722 B |
| 360 | 78.4 MB | 1.09 | 720 kB | 6,696 B | 2,734 B |
| After collection, floor 42.0 MB | 43.2 MB | 1.03 | 52 kB | 6,549 B | 2,647 B |

During churn, 9 of the 11 samples from day 60 were between 1.07 and 1.11, and two were 1.16 and 1.17.
The base lags the retention by up to two slots, and here each one-second scheduling delay is a whole day.

`acceptance/RetentionTest` runs 12 server processes with a retention of 10 s, 100 live files of 2 MiB,
and 240 more that are created and deleted. It counts every file in the servers' data directories.
Six samples during the churn, which wrote 1.7 GB of shares, were 866, 893, 875, 851, 871 and 826 MB.
When the log was first empty they held 766 MB, 1.10 times the floor, and at the end of the test 1.02 times.

These files are large. Each retained segment also costs its commit, its header and index rows on 10
servers, which for a 4 KiB file is comparable to its share.

A second test imports 50,000 files with a median of 4 KiB, and twice rewrites a random quarter. The
servers held up to 2,275 MB before truncation, and then 1,586 MB: 1.13 times the floor of 1,409 MB
(one run). On one server, the index was 8.1 MB and the volumes 150.9 MB. These files were written in
bulk; files that each have a segment and a pack of their own were not measured.

## What went wrong

- The server indexes grew from 0.79 to 1.14 MB over the simulated year. Every written pack waited in the
  orphan queue, and continuous uploads extended the wait. A wholly referenced pack now leaves at once.
- The simulator stopped a server whose index commit had failed: the cached checkpoints were ahead of the
  rows. The cached log head had the same flaw. Caches are now reloaded after a failed commit.
- On real processes `grid status` showed a redundancy of 0 for a moment at each new base, because every
  server counted its pin pass as a repair. Routine passes and the spreading of new pages no longer count.
- Four of the first 500 seeds reported a replaced version as visible again. In each, a device had lost
  its index and held a version whose replacement was older than the retention. Without tombstones nothing
  can recognize that file, so the oracle now allows it, only for such a device and a short retention.

A review with targeted scenarios (`CollectionFaultScenarioTest`) found three permanent stalls:

- A checkpoint reached one server, which was cut off until the others had collected its pages. It then
  spread and superseded the base, and a new device retried it for ever. The device now falls back to the
  base, but only if fewer than 3 servers report the pages, so a download on a bad link still resumes.
- Servers released the prepared segments of a device that had only lost write access. After a new grant
  its persisted commit could never be published. Only revocation, which is final, releases them now.
- Wiping the holders one by one lost a prepared segment in the same way, although repair completed
  between the wipes. The writer's index had the version as published, so it was never uploaded again.
  Repairing prepared segments was rejected, because their holders are not known before the commit. The
  outbox now has the paths, and the writer publishes them again. The lost dots stay a gap on other
  devices until the writer's next checkpoint.

The simulator's final audit detects both planted faults that were tried: pinning no group (seed 1), and
never repairing a group (seed 6).
