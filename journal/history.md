# History without a history index

## Problem

Devices keep no tombstones, so a path's history exists only in the log on the grid. A folder has about 800,000 records in
30 days, mostly in small segments, and a segment's paths are encrypted. Reading all of it for one file costs a commit
fetch, a signature check and 3 share reads per segment.

## Options for finding a path

| Option | Verdict |
|---|---|
| Read the whole log, in parallel | Built; it is the search of the root. 5.6 to 10.8 s for 78,851 segments and 16 to 22 s for 253,639, on loopback. Too slow for one file, and it would move the whole log over a laptop's link. |
| A cache on the device, filled by queries | Not built. People ask for history rarely, so nearly every query would be cold. |
| A cache on the device, filled by merges | Not built. It adds a write to every merge on 130 devices, and a device that starts from a checkpoint has none. |
| A keyed filter in the commit, evaluated by the device | Not built. The device would still download every commit. |
| A keyed filter in the commit, evaluated by the servers | Chosen. One file takes 0.39 to 0.49 s and 0.67 to 1.13 s in the same two logs (3 s on cold JVMs), with no state on the device. |

The filter costs 3 bytes per path component in a save's commit. A segment of more than 64 records lists only directories;
otherwise an import's commit would grow by 12 KiB, which each device receives from 10 servers. The fingerprints are salted
with the commit's first dot. Without the salt a server could group all commits by path. With it, the server learns that
grouping only for paths that someone queries, which the share reads that follow would show it anyway.

Servers return dots, not commits. Every commit is on 10 servers, so listing whole commits would transfer each 10 times.
The lists also show which servers hold a version now, after substitution or repair.

What remains is the servers' scan, which is linear. The figures above extrapolate to 2 to 4 s for 800,000 segments on 12
servers, and to less on 30.

**Not measured:** the full 800,000 records. The benchmark writes real commits, which was slow on a machine with a load
average of up to 250, and it was stopped at 507,278. The figures are from `HistoryBenchmark` with 12 servers, 2 records per
segment and a plain context of 130 replicas, before contexts had base vectors and logs had checkpoints.

## The state at a time

The ordinary merge keeps a pending set per path when segments are missing, and a filtered search misses nearly all of
them. That is one context, some KiB, per path. Ordering by rank is wrong after a delete, because a new version's rank is
raised only above live versions. `PointInTime` therefore drops replaced records as they arrive, and reads the kept records
of undecided paths a second time. A directory with one writer needs one pass. `PointInTimeTest` compares it with the
ordinary merge on 500 random histories with gaps, and with up to two concurrent bases.

## Restore: install first, or publish first

Publishing records that point at the old content would be quicker on the restoring device, since it needs no download
first. But it would publish content that nobody has verified to be readable, it could not refuse an open document, and it
would need a second way into the sealer. Installing first reuses the swap journal and the mechanism of `resolve`: the file
is an unpublished edit of what the working copy showed.

A deleted directory of 50,000 files and 200 MB took 15.6, 10.2 and 10.1 s to restore, at load averages of 180, 120 and 87.
A second device had all of it 2.1 to 2.5 s later. The 12 servers grew by 9 to 10 MiB in total; uploading the content again
would have added about 640 MiB.

`resolve` rescans its file on the interactive lane. For a restore that would have put 50,000 changes ahead of saves, so
the rescan now uses the lane of the install.

## Mass deletes

The directory of a notice is the common ancestor of a burst, so one unrelated delete can widen it to the root. Restoring
the root to that time would also revert other people's edits. That is the reason for `--missing-only`.

## Restoring a tree to an output

Each small file was downloaded by its own requests. They now pass through a `BatchQueue`, so neighbours in a pack share them.
20,000 files with the import tree's sizes, 12 servers, tmpfs, a new daemon for each run, alternating, load average 39 to 49:

| | Seconds | CPU seconds of the device |
|---|---|---|
| One download per file | 17.1, 16.7, 29.4 | 31.0, 27.8, 30.4 |
| Batched | 11.7, 12.3, 15.5 | 20.4, 18.2, 19.9 |

Each file still has its own sync and four worker tasks, which a restore into the working copy shares among a batch.

## Failing servers

3 of 1,553 restores in a fault run ended with a closed or silent connection, although the device reached enough servers. The
logs of that run are gone, so the causes come from reading the code:

| Phase | Cause | Fix |
|---|---|---|
| Base header | It was requested from one server only, so that server's failure ended the query. | Each server that reported the base is asked in turn. |
| Listing of bases | It used the subscribed feeds, which lag behind the connections after a reconnect. | It uses the connections. |
| Every phase | Each asks only the servers that are connected at that moment. Sync retries such a read; a restore did not. | One `RetryPolicy` around the whole query, and around each file. It replaces three loops: for a replaced base, a truncated log and a busy path. |

A retry inside `ChunkFetch` was rejected: sync shares it, and a waiting read holds transfer budget that readable files need.
A partial result is repeated only while connections change, because a search of a whole folder takes up to 20 s. A restore
stops retrying after the first file that used all its retries; otherwise 50,000 unreadable files would wait 12 s per window.

`RestoreFaultScenarioTest` resets or stalls one or all connections at the start of each phase.

## Restoring a tree to an output

`restore --output` kept 64 files in progress, each with five worker tasks and its own fsync. It now downloads, writes and syncs batches of up
to 512 small files, 8 at a time. A tree of 50,000 files took 21.0, 18.5 and 18.7 s before, and 4.9, 5.2 and 3.8 s after: alternating runs on two
devices of one 30-server cluster, on ext4 and 18 shared cores at a load average of about 50.
