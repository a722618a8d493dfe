# Detecting a damaged store

## Problem

One flipped bit in the synced log looked like a torn tail. Recovery dropped the later commits, the device took its own files for
edits, and a deleted file returned. A test asserted that rollback. Separately, a SQLite page with its previous content lost a row
that no row checksum could miss.

## The log

| Option | Verdict |
|---|---|
| A valid record after an invalid one is damage | Wrong: a power loss keeps any subset of unsynced sectors. Misses a truncation. |
| Each record names the last synced commit | Misses a truncation and a lost file. |
| Flush at close | Covers only an orderly stop. |
| A synced file with the last durable commit | A second, serial fsync per save. |
| The same file, written after each sync and not synced | Chosen. A power loss can only lower it, so there is no false alarm. |

Only the last was built. The file is opened by name and compared before each write, which also notices a backup that is restored
over an open store. Deleting it marks the store as damaged, and needs no free space. Damage to commits that were synced just before
a power loss can still pass as a torn tail; on a device the [root marker](restores.md) is a second check.

## The pages

A page checksum accepts a stale page, and `PRAGMA integrity_check` accepts a valid old leaf. So the database keeps the sum of its
rows' hashes. A flush reads each old value to update it. The verifying scan runs in slices between flushes, which adjust its partial
sum; one long read transaction would keep the WAL from being truncated.

`StoreBenchmark` with 2 million rows, three alternating runs, on a shared 32-core machine at a load average of 30-40:

| | Before | With the sum |
|---|---|---|
| Ordered puts per second | 275k, 327k, 306k | 171k, 187k, 188k |
| Random puts per second | 55k, 54k, 54k | 47k, 48k, 47k |
| Commit p99 | 6-8 ms | 6-8 ms |
| Open | 0.7, 0.4, 0.7 s | 3.1, 2.8, 3.1 s |

A device pays for the scan at its start, because it would publish the effect of a wrong row at once. A large server index is scanned
in the background.

## Damage between two scans

With 2-20% of its rows missing unnoticed, a simulated device failed 29 of 100 runs: it republished old versions, revived deleted
files and made false conflicts. Any row can cause that, so no rule for a record's base would do. The read itself must fail.

| Option | Verdict |
|---|---|
| Each row names the next key | Misses a stale page, which is consistent in itself. |
| Sums per key range in a table | A second query per read and more writes. Misses a flush that is lost as a whole. |
| A Merkle tree of packed rows | Would also remove the scan at the open, but is a second B-tree and rewrites every index. |
| Checksums per key range in memory | Chosen, and the only one built. The scan at the open computes them, so no format changes. |

A read fetches its whole range of about 30 rows and caches it. A flush verifies a range before it changes it, which replaces the
query for each old value. The simulator's store models the result, not the mechanism: a read that covers a lost row fails. Then 200 of 200 runs pass.

`StoreBenchmark DIRECTORY 2000000 device`, three alternating runs on the shared machine, per second:

| | Before | Verified |
|---|---|---|
| Ordered puts | 180k, 221k, 183k | 275k, 260k, 275k |
| Ordered gets | 428k, 654k, 400k | 811k, 917k, 935k |
| Random gets | 165k, 179k, 128k | 44k, 45k, 38k |
| Scans of 100 rows | 20k, 21k, 22k | 14k, 18k, 14k |
| Random puts | 49k, 49k, 51k | 40k, 39k, 38k |

A device reads mostly in path order. The ranges take an estimated 10 MB of heap for 2 million rows. A server keeps only the periodic
scan: its keys are random, its index is too large to scan at a start, and nine other holders cover its error.

## Restarting

Folders share transfers, and network callbacks reach an index directly, so a scheduler per folder could not stop one. The failure
instead ends the event loop. The daemon waits for the workers, closes the stores without a commit, and starts the node again. That
also replaced the `execve` after a full disk, which existed only on Linux.

On a full disk the daemon used to wait without its API, and the configuration could not be written. It now runs with closed folders.
A 4 MiB file gives up its space for each small write. After a change of the configuration most of it goes to the indexes, because
evicting a file takes a commit.
