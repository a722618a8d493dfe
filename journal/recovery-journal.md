# Recovering a lost index from one journal

## Problem

Three logs in `.flette` each described a part of the index: shown versions, spooled files and ignore state. They were written
independently and late. A rebuild combined them with the grid's history to guess the queued renames, deletes and choices. That caused 38 of
361 recorded bugs (model-labelled) and 10 open outcomes, and each fix added another guess.

## Options

| Option | Verdict |
|---|---|
| More kinds of records in `shown-v1` | The course so far. The order of changes across the logs stays unknown. |
| Mirror only local rows, intents, the queue and the ignore state | The first design; not built. Rows would exist without the merged state that they were written with, so installs, capture and sealing each need a rule for that state, and a vector that is never covered blocks a path. A self-contained local row also repeats its version, so the saving is small. |
| Mirror every table but the caches, as opaque rows | Chosen. A replay gives a state that a crash could have left, and no code above the store knows the journal. |
| A second SQLite store in `.flette` | Not tried: working copies can be on network drives and FAT, and an open store blocks an unmount. |

[lost-index.md](lost-index.md) had rejected a second index for its size and writes.

## Decisions

- **Trust needs no new evidence.** The journal has the metadata row, with the accepted markers, the change count and the identity file's
  attributes. It is tested against the root like an index. The marker is renamed only after both syncs, so a journal that missed a synced transaction fails that test.
- **The index never waits for a broken journal.** Otherwise a full disk would stop the deletes that free it.
- **The snapshot is not isolated.** Its slices alternate with the concurrent transactions in one queue, so no save waits for a compaction.
  Only the end state is consistent: an early entry can name a chain that the file never has.
- **A start after a busy crash rewrites the file.** A list of changed keys in the index would avoid that, for more writes in each transaction.
- **A copy is replayed, but only its queue is kept.** Its files may be missing, cut or older than its rows, so they are matched by content.

## Measurements

`bin/bench S1 --servers 10 --readers 1 --rate 20 --scale 0.3`, alternating ccf68664 and ccf68664 with only the journal, on 4 cores of a
shared machine with a load average of 18 to 66:

| Seed | p50 before, after (ms) | p99 before, after (ms) |
|---|---|---|
| 1 | 142, 153 | 385, 395 |
| 2 | 204, 134 | 849, 348 |
| 3 | 196, 133 | 595, 444 |

The noise exceeds any effect, so these runs do **not** show that the latency is within the 10% target. That needs `S2E` on a quiet machine. The second
fsync runs in parallel with the first, but it extends a file, which costs ext4 a commit of its own journal.

In `M3`, the first version took 233 bytes per file on a reader and 1,009 on the importer, against 232 for the index. The importer's snapshot
size had included the interleaved transactions, which delayed the next compaction.

On the old engine, the journal alone made 7 expected failures pass. 399 of 400 simulator seeds passed; the other was not traced.

## Wrong guesses

- The rebuild looked removable. Joins, backups and copies still need it, and its tests need a fault that prevents the replay. Tests that
  only wipe the store no longer reach it.
- A snapshot can copy a store that has silently lost rows (simulator seed 4625). A replay now compares its entries with their count in the
  metadata, and otherwise leads to a rebuild.
- The operations of a disk image can be captured again after the log is merged, so `ForgottenOperations` keeps the device's unmatched records until the first scan ends.
- Holding those operations until the catch-up ended held them for ever if the servers connected before the folder opened.
- Operations within the retention were compared only with segments. A rebuild reads the latest checkpoint instead, so a restored home published
  them again (`restored_home_repeats_queue.py`). They are now compared with that checkpoint, and their files with the history.

## What remains

- A working copy that is restored without the `state/` of the same moment, beside a newer index, loses its queued renames and deletes. Its overwritten saves become reported orphans.
- A rebuild finds a moved file by its recorded dot only at its home path. Otherwise it can remove the file and download it again.
- Each start reads the whole journal to verify its checksums. That cost is not measured.
