# Where a large file's time goes

## Problem

A 1 GiB file (S4) took 4.7 to 5.7 s, three times the disk roofline, and 46 CPU seconds. A 4 KiB edit of it (S5) took up to 2 s.

Times are from `bin/bench s4 --servers 10` or `s5` with `-Dflette.trace=large` on an idle 32-core AMD EPYC virtual machine, and
every run is listed. Profiles are from `perf record -e cpu-clock -g`, cut at the traced stages. *Loaded* marks a shared machine
at a load average near 50.

## Timeline

| Stage, ms (one run each) | S4, `a3bad24` | S5 overwrite, `a3bad24` | S5 overwrite, with the changes of rows 1 to 3 below |
|---|---|---|---|
| Detect and settle | 30 | 22 | Included below |
| Read, chunk, encode and store; the source's fsync runs concurrently | 3,410 | 930 | 541 |
| Seal, prepare, commit, merge and plan | 115 | 35 | 41 |
| Download or copy, verify, write and fsync | 1,699 | 598 | 812 |
| Install | 7 | 3 | |

## Findings

- The writer allocated 22 MB of humongous arrays per block. Its workers spent 5.0 s in page faults and 3.9 s in Java code. Its
  heap filled, with 1 s of pauses and two full collections that each freed over 800 MB (*loaded*). Marking cycles had not freed
  that garbage. The suspected cause is cancelled timers, whose removed skip-list nodes link to newer ones.
- A server's checksums went through read-only buffers, which `CRC32C` copies in pieces. The checksum itself is an intrinsic under C1.
- The first run in a new virtual machine took 10.8 s under the profiler, because the host backs memory on first use. The servers
  spent 9.7 s and the reader 3.0 s in the kernel's copy into the page cache. Later runs start after touching 24 GiB.
- A device's optimizing compiler is busy for most of the transfer.

## Options

One run each, so differences under 0.2 s are noise.

| | Option | Added to | Upload | Download | S4 | Kept |
|---|---|---|---|---|---|---|
| 0 | `a3bad24` | | 3.44 s | 1.70 s | 5.27 s | |
| | Transparent huge pages | 0 | 3.37 | 1.50 | 4.99 | No |
| | Also G1 regions of 16 MiB | | 3.63 | 1.29 | 5.02 | No |
| | Also windows of 16 blocks | | 3.23 | 1.22 | 4.58 | |
| 1 | Pooled arrays, no copies for checksums and decoding, cancelled timers drop their task | 0 | 2.92 | 1.51 | 4.57 | Yes |
| 2 | Windows of 16 blocks up and 12 down | 1 | 2.16 | 1.32 | 3.59 | Yes, 16 and 16 |
| 3 | 10 network threads instead of 4 | 2 | 2.19 | 1.25 | 3.56 | No |
| | Socket reads and writes of 256 KiB | 3 | 1.99 | 1.30 | 3.40 | No; commit `c7bd17d` |
| | Servers start the writeback of each share | 3 | 2.14 | 1.23 | 3.50 | No |
| | The reader evicts written pages | 3 | 2.15 | 1.33 | 3.60 | No |
| | Windows of 32 and 24 blocks | 3 | 1.95 | 1.28 | 3.35 | No: they can exceed a 1 GiB heap |
| | Huge pages and an initial heap of 256 MiB | 3 | 1.91 | 1.07 | 3.09 | No: the cost in idle RSS was not measured |

The three changes of row 1 were not measured separately.

## Result

`cd02e7c` has rows 1 and 2, the socket units of 256 KiB, and one write per downloaded block from native memory. Alternately:

| | S4 | Its download |
|---|---|---|
| `cd02e7c` | 3.73, 3.49, 3.45 s | 1.42, 1.33, 1.24 s |
| The same with writes of at most 128 KiB | 3.37, 3.52, 3.62 s | 1.29, 1.30, 1.35 s |

That is 2.8 to 3.0 times the roofline, so the target of 1.5 is **missed**. The writer uses 12 CPU seconds instead of 18. The reader
uses 13 instead of 8 to 9; the cause was not found, and a loaded run on 18 cores did not show it.

S5 took 1.16 and 1.27 s for the overwrite, and 1.03 and 1.09 s for the insert. The large writes gain nothing in S4. They stay
because S5's copy took 0.49 to 0.61 s with them, against 0.81 and 0.82 s in row 3; those runs did not alternate.

Saves during an upload paid for it. In `bin/bench s1u --scale 0.3 --servers 10` (alternately, 14 cores, load average near 20), p99
was 846, 475 and 510 ms, against 291, 161 and 176 ms with 6 blocks and 64 KiB. The two causes were not separated. `7700f11` therefore
returns to 64 KiB, and to 6 blocks while the device sends or receives saves. Two later runs had a p99 of 186 and 247 ms,
and a p50 of 93 and 101 ms against 58 to 72 ms in the runs with 6 blocks above. S4 was not timed on the idle machine again. A device does
not notice saves in folders that it does not have.

## Wrong guesses

- **Frequent fsyncs limit the servers.** Ten streams wrote 1 GB in 0.38 and 0.39 s with an fsync per 4 MiB, in 0.37 and 0.41 s
  with one per 32 MiB, and in 0.30 and 0.35 s with `O_DIRECT` (*loaded*).
- **A pool per upload is bounded by the window.** Each kept its own peak, which a review found. The pools now belong to the
  device and hold free arrays weakly. 84 files of 2 to 300 MiB then synced with a heap of 256 MiB.
- **The window bounds an upload's memory.** A request to a suspended server retained its pack and all 10 shares after a substitute
  had completed the block. With 16 blocks, suspending 3 of 13 servers during a 1 GB upload exhausted the 1 GiB heap. The write now
  drops the pack when it ends, and the same run held at most 547 MiB after a collection (one run each). See `PackRetentionTest`.
- **The reader should bypass the page cache.** In untouched memory, 1 GiB took 2.6 s buffered, 0.8 s with eviction and 0.5 to
  0.6 s with `O_DIRECT`. But the next read of the file then took 3.4 s (*loaded*), and the next small edit has to read it.

## What is left

Upload and download are serial, because a version is announced only when all of it is durable (I3). Servers and readers still
allocate an array per frame, and readers one per chunk. The servers' 21 CPU seconds did not fall: no part dominates, and TLS,
sockets, the page cache, compilation and collection each take a few.
