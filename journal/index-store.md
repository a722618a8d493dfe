# The index store

## Problem

The index is read and written on the event loop. Any fsync there delays every save on the node, most of all during an
import, when fsyncs are slowest.

## First plan: SQLite on the loop, checkpoints on another thread

The plan was WAL mode with `synchronous=NORMAL`, an fsync of the `-wal` file from a worker for durability, and a second
connection for checkpoints. SQLite's documentation and `wal.c` ruled it out before it was built:

- `NORMAL` does not remove every fsync from the writer. The first write after a WAL restart syncs the WAL header, because a
  reordered write could otherwise corrupt the database.
- The WAL restarts only if a checkpoint has caught up and no write came in between. Under constant writes it therefore
  grows without bound, unless the writer pauses for the checkpoint's fsyncs.

Syncing SQLite's files from outside also needs care: closing any descriptor of a file drops all of the process's POSIX
locks on that file. The chosen design never opens them.

## Decision: a write buffer and a commit log in front of SQLite

A commit is one `pwrite` to a log, and its writes stay in a sorted buffer. A sync is an `fdatasync` of the log, shared by
concurrent callers. At 1 MiB a background thread writes the buffer to SQLite in key order with `synchronous=FULL`,
checkpoints, truncates the WAL and clears the log, while commits continue in a second buffer and log. Reads merge both
buffers with a read connection that stays in one transaction between flushes.

Commits are numbered, and the database stores the last number it holds. Recovery replays the gapless run after that
number and erases the rest, which keeps a prefix of the commits even if a power loss keeps only the newer log.

The costs are about 400 more lines, a second write of each row, up to 32 MiB of heap per store under overload, and a cold
page cache in the reader after each flush.

## Measurements

`StoreBenchmark DIRECTORY 2000000`, in the test sources of `flette-platform`: 2 million rows, 37-byte keys, 100-byte
values, 100 operations per commit, one thread at full speed. The baseline was a throwaway program with one JDBC connection,
WAL, `synchronous=NORMAL` and automatic checkpoints, and 200,000 random puts against 500,000. Each column is the range of
three runs. The columns ran one after another on a shared 32-core AMD EPYC virtual machine with load averages from 4 to 25.

| | SQLite directly | Buffer, blocking at 16 MiB | Buffer with throttle (chosen) |
|---|---|---|---|
| Ordered puts per second | 241-263k | 303-351k | 266-322k |
| Commit p99 | 10 ms | 0.1 ms | 6 ms |
| Slowest commit | 16-28 ms | 201-224 ms | 7-9 ms |
| Random puts per second | 23-25k | 61-79k | 42-59k |
| Commit p99 | 28-31 ms | 0.1 ms | 6-7 ms |
| Slowest commit | 34-81 ms | 1,147-1,700 ms | 9-15 ms |

The first version blocked only when the buffer was full. Its p99 looked excellent, but a saturating writer then stopped
the loop for up to 1.7 s, far worse than plain SQLite. The throttle delays a commit by 400 ns per logged byte once 8 MiB
are buffered. It costs about a quarter of the random put rate, and a small commit is delayed by well under a millisecond.
The throttle at first parked the loop, which stalled saves as well ([save-latency.md](save-latency.md)). It now pauses
only the loop's bulk tasks, and servers, whose writes are paced by their fsyncs, ignore it.
A flush that outlasts the throttle, about 2 s with these rows, still blocks the loop.

The median commit takes 0.01-0.06 ms. Reads reach 357-537k ordered gets, 129-195k random gets, or 1.6-2.0 million scanned
rows per second. The database takes 164 bytes per 137-byte row. Under `strace`, a 200,000-row run made no fsync on the
calling thread and 30 on flush threads.

## The native library

The driver extracts its 1 MB library to the temporary directory and deletes it only at a normal exit, so each killed
process left a copy. The store has it extracted to a private directory, which it deletes right after loading. Windows
cannot delete a loaded library, so each start also removes such directories older than 10 minutes. The first store of a
process opens in 0.3-0.5 s, and later ones in under 10 ms.
