# Restart to in-sync (S6)

## Problem

A device with 200,000 files in 8,200 directories should be in sync 1.1 s after its launch. It took 2.67, 2.58 and 2.66 s, and 8.4-8.7 CPU
seconds, on 14 reserved cores of a busy machine. A wall-clock profile gave this sequence:

| Step | ms |
|---|---|
| Launcher, JVM | 50, about 100 |
| picocli, logger, home lock, linking the system call | 150, 50, 30, 50 |
| Loading BoringSSL | 130 |
| TLS context, of which 100 ms are two PBKDF2 runs for a PKCS #12 store that exists only in memory | 120 |
| Loading SQLite, opening the stores | 100, 60 |
| Full scan, with the connections and the barrier beside it | 1,800 |

The `wait` command starts at the same time and is ready before the daemon. It adds about 20 ms at the end.

The roofline of the scan is a C program that adds a watch to each directory, lists it and calls `statx` for each child: 0.67 s on one thread,
0.17 s on 4 and 0.10 s on 8 or more. The scan took 18 times that. Its one event loop read and decoded every row, in code that was not compiled yet.

## Options for the comparison

| Option | Assessment |
|---|---|
| Skip directories whose own times are unchanged | Wrong: a write in place does not change them |
| Read rows on the loop and decode them on workers | Not built. The reads stay serial, and the decoder must still be compiled |
| A SQLite connection per worker | Not built. It needs snapshots of the write buffers, and still reads the whole index |
| A digest per directory | Chosen. It reads two rows per directory and none per file, and adds 2 index bytes per file |

The digest is a sum, so a change of one file updates it in constant time and in the same transaction. Every file still gets its `statx`. A change
of one field always changes the digest; any other change is missed with a probability of about 2^-64. The loop compares the digests when the
listing arrives. A comparison on the worker, with the digest from the start of the batch, could miss the delete of a file that is sealed meanwhile.
A directory with a racy, unpublished, queued or blocked child, or one that `.fletteignore` matches, takes the full comparison.

## What each change gains

Each row is the new code with one change undone. Times are seconds from the launch until `wait --until=synced` exits, in alternating runs with one
local edit. *Local* is the 14 cores above, with the unchanged new code of the same series in parentheses. *Dedicated* is a 32-core virtual machine
that ran nothing else, but whose host was contended, so only its large differences count. There the old code took 2.51, 4.04 and 3.72 s, and the
new code 1.37, 1.78 and 1.95 s.

| Without | Local | Dedicated |
|---|---|---|
| Digests | | 1.97, 3.13, 2.69 |
| 8 scan batches at a time instead of 3 | 1.80, 1.70, 1.79 (1.34, 1.34, 1.48) | 1.66, 2.16, 1.87 |
| Concurrent `inotify_add_watch` calls | 1.77, 1.83, 1.50 (1.62, 1.59, 1.47) | 2.07, 2.10, 2.05 |
| The coding warm-up after the scan instead of beside it | 1.77, 1.48, 1.63 (1.34, 1.34, 1.48) | 1.92, 1.78, 1.62 |
| One bulk copy of `struct statx` | 1.46, 1.39, 1.60 (1.34, 1.34, 1.48) | 1.87, 1.57, 1.50 |
| A JKS key store | 2.35, 1.99, 2.04 (2.14, 1.78, 1.85) | 1.86, 1.52, 1.63 |
| Loading the libraries in parallel | 2.14, 1.78, 1.85 (1.98, 1.73, 1.85) | 1.79, 1.59, 1.45 |
| Syncing the log of shown versions at a stop 0.3 s after the sync | 1.39, 1.57, 1.13 (1.31, 1.56, 1.17) | |

The key store and the parallel loads show more clearly in the median time until the daemon is ready: 0.87, 0.73 and 0.53 s locally. More batches
gained nothing at first, because the workers spent 70% of their time waiting for the watcher's monitor. The last row is within the noise. It stays
because the start otherwise rewrites that log from the whole index, which continues after the device is in sync.

## Not kept

| Attempt | Local | Dedicated | Reason |
|---|---|---|---|
| Two restarts in the training of the start-up cache | 1.39, 1.30, 1.46 (1.34, 1.34, 1.48) | | No gain |
| `CICompilerCount=6` | 1.36, 1.47, 1.34 (1.39, 1.30, 1.46) | 1.78, 1.69, 1.62 | No gain, and 1.4 s more CPU time |
| `-Xmn128m` | 1.64, 1.48, 1.52 (1.62, 1.59, 1.47) | | No gain |
| 16 scan batches | | 1.53, 1.79, 1.53 | Within the noise |
| C1 only | | 1.26, 1.39, 1.25 | Transfers need C2's cipher intrinsics |
| `-XX:-AOTReplayTraining` | 1.42, 1.17, 1.43 (1.39, 1.30, 1.46) | 1.19, 1.32, 1.28 | A first import of 10,000 files took 2.06, 1.88 and 2.55 s instead of 1.73, 1.95 and 2.46 s |

The last option is the closest trade-off: the cached profiles fill the compile queues with code that a scan does not need.

## Result

`bin/bench s6 --servers 10` took 1.47, 1.20 and 1.34 s with seeds 1 to 3 on the local cores, which misses the target. With 2 million files, most
of them empty, and 30 servers, a restart took 3.76, 3.20 and 3.35 s, and 18-20 CPU seconds.

The daemon is ready after 0.5 s, and the scan takes 0.8 s more. Only about a third of the workers' time is in the kernel; the rest is interpreted
or profiled Java. The target needs machine code in the start-up cache, which JDK 25 does not store, or a listing in native code.

## Large directories

A directory was compared in one loop task, and `Scanner` had special cases to give a large one a slice of its own. `ListingComparison` now works
in pages of 256 children, and a slice ends after 2 ms. The limit of 64 elements stays, because the simulator's clock does not advance during a task
and its runs would lose those interleavings.

During a restart with one changed file among 100,000 in a directory, the slowest status request took 925, 691 and 808 ms before, and 70, 40 and
59 ms after (alternating, on shared cores). The children of a directory that has vanished are still queued in one task.
